#include "platform/os/short_talk.h"

#include "platform/base/codec.h"

namespace quorra::inline platform {
namespace {

constexpr size_t kLongestText = 1024;

}  // namespace

ShortTalk::ShortTalk(OsLoop& loop, Socket& socket, const LinkKey& key, Handshake::Side side,
                     std::string_view listener, Handlers handlers)
    : socket_(socket), handlers_(std::move(handlers)), handshake_(key, side, listener) {
  loop.after({}, lifetime_.guard([this] { advance(); }));
}

void ShortTalk::say(std::string_view text) {
  const ByteView body = bytes_of(text.substr(0, kLongestText));
  Bytes bytes = handshake_.take_output();
  Encoder(bytes).put(static_cast<uint16_t>(body.size()));
  bytes.insert(bytes.end(), body.begin(), body.end());
  socket_.write_at_once(bytes);
}

void ShortTalk::advance() {
  const Handlers handlers = handlers_;
  try {
    if (!is_proved_ && (is_proved_ = handshake_.advance(socket_))) handlers.on_proved();
    if (!is_proved_ || !has_heard_all())
      return socket_.when_readable(lifetime_.guard([this] { advance(); }));
  } catch (const NetworkError& error) {
    return handlers.on_failed(error.what());
  }
  handlers.on_heard(std::string(text_of(std::span(heard_).subspan(sizeof(uint16_t)))));
}

bool ShortTalk::has_heard_all() {
  while (filled_ < heard_.size()) {
    const size_t count = socket_.read_into(std::span(heard_).subspan(filled_));
    if (count == 0) return false;
    if ((filled_ += count) != sizeof(uint16_t)) continue;
    const auto size = decode<uint16_t>(heard_);
    if (size > kLongestText) throw NetworkError("the peer said too much");
    heard_.resize(filled_ + size);
  }
  return true;
}

}  // namespace quorra::inline platform
