#include "protocol/wire/visitors.h"

namespace quorra {

Visitors::Visitors(Network& network, Handlers handlers) : handlers_(std::move(handlers)) {
  network.listen([this](std::unique_ptr<Link> link) {
    const VisitorId visitor = ++last_;
    const auto on_message = [this, visitor](wire::Message& message, Buffer bulk) {
      handlers_.on_message(visitor, message, std::move(bulk));
    };
    const auto on_closed = [this, visitor](const std::string&) {
      dismiss(visitor);
      handlers_.on_left(visitor);
    };
    channels_.try_emplace(visitor, std::move(link), Channel::Handlers{on_message, on_closed});
  });
}

void Visitors::send(VisitorId visitor, const wire::Message& message, std::vector<Buffer> bulk) {
  const auto found = channels_.find(visitor);
  if (found != channels_.end()) found->second.send(message, std::move(bulk));
}

void Visitors::send_if_idle(VisitorId visitor, const wire::Message& message) {
  if (queued_bytes(visitor) == 0) send(visitor, message);
}

size_t Visitors::queued_bytes(VisitorId visitor) const {
  const auto found = channels_.find(visitor);
  return found == channels_.end() ? 0 : found->second.queued_bytes();
}

}  // namespace quorra
