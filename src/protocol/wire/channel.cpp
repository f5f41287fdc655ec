#include "protocol/wire/channel.h"

#include <algorithm>

namespace quorra::protocol {
namespace {

// The receiver holds one fragment beside the whole.
constexpr size_t kFragmentBytes = 16 << 20;
constexpr uint64_t kBeyondAnyMemory = uint64_t{1} << 47;

}  // namespace

Channel::Channel(std::unique_ptr<Link> link, Handlers handlers) : link_(std::move(link)) {
  const auto close = lifetime_.guard([this, on_closed = handlers.on_closed](std::string reason) {
    heard_before_closing_ = last_heard();
    link_.reset();
    on_closed(reason);
  });
  const auto receive = [this, close = close, on_message = std::move(handlers.on_message)](
                           ByteView head, Buffer payload) mutable {
    try {
      auto message = decode<wire::Message>(head);
      if (const auto* fragment = std::get_if<wire::Fragment>(&message)) {
        const std::optional<Buffer> whole = join(*fragment, payload.view());
        if (!whole) return;
        payload = whole->slice(0, fragment->payload_bytes);
        message = decode<wire::Message>(whole->view().subspan(payload.size()));
      }
      on_message(message, std::move(payload));
    } catch (const CorruptData& error) {
      close(std::string("malformed message: ") + error.what());
    }
  };
  link_->start({receive, close, std::move(handlers.on_drained)});
}

void Channel::send(const wire::Message& message, std::vector<Buffer> payload) {
  if (!link_) return;
  Bytes head = encode(message);
  uint64_t bytes = 0;
  for (const Buffer& piece : payload) bytes += piece.size();
  const FrameLimits most = link_->limits();
  if (head.size() <= most.head && bytes <= most.payload)
    return link_->send(std::move(head), std::move(payload));
  payload.push_back(Buffer::copy_of(head));
  send_in_fragments(std::move(payload), {0, bytes, bytes + head.size()});
}

void Channel::send_in_fragments(std::vector<Buffer> pieces, wire::Fragment fragment) {
  const size_t most = std::min(kFragmentBytes, link_->limits().payload);
  std::vector<Buffer> next;
  size_t bytes = 0;
  for (const Buffer& piece : pieces) {
    for (size_t at = 0; at < piece.size();) {
      const size_t size = std::min(piece.size() - at, most - bytes);
      next.push_back(piece.slice(at, size));
      at += size, bytes += size;
      if (bytes < most && fragment.offset + bytes < fragment.total_bytes) continue;
      link_->send(encode(wire::Message(fragment)), std::exchange(next, {}));
      fragment.offset += std::exchange(bytes, 0);
    }
  }
}

std::optional<Buffer> Channel::join(const wire::Fragment& fragment, ByteView bytes) {
  if (fragment.payload_bytes > fragment.total_bytes || fragment.total_bytes > kBeyondAnyMemory)
    throw CorruptData("a fragment of an impossible message");
  if (fragment.offset == 0) try {
      joined_ = {};
      joined_ = Buffer::allocate(fragment.total_bytes);
      joined_bytes_ = 0;
    } catch (const std::bad_alloc&) {
      throw CorruptData("a message for which there is no memory");
    }
  if (fragment.offset < joined_bytes_) return std::nullopt;  // any message may be repeated
  if (fragment.offset > joined_bytes_ || fragment.total_bytes != joined_.size() ||
      bytes.size() > joined_.size() - joined_bytes_) {
    throw CorruptData("a fragment that does not follow the last");
  }
  std::copy_n(bytes.data(), bytes.size(), joined_.data() + joined_bytes_);
  joined_bytes_ += bytes.size();
  if (joined_bytes_ < joined_.size()) return std::nullopt;
  return std::exchange(joined_, {});
}

}  // namespace quorra::protocol
