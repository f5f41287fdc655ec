#include "protocol/wire/channel.h"

namespace quorra::protocol {

Channel::Channel(std::unique_ptr<Link> link, Handlers handlers) : link_(std::move(link)) {
  const auto close = lifetime_.guard([this, on_closed = handlers.on_closed](std::string reason) {
    heard_before_closing_ = last_heard();
    link_.reset();
    on_closed(reason);
  });
  const auto receive = [close = close, on_message = std::move(handlers.on_message)](
                           ByteView head, Buffer payload) mutable {
    try {
      auto message = decode<wire::Message>(head);
      on_message(message, std::move(payload));
    } catch (const CorruptData& error) {
      close(std::string("malformed message: ") + error.what());
    }
  };
  link_->start({receive, close, std::move(handlers.on_drained)});
}

void Channel::send(const wire::Message& message, std::vector<Buffer> payload) {
  if (link_) link_->send(encode(message), std::move(payload));
}

}  // namespace quorra::protocol
