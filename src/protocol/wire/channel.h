#pragma once

#include <functional>
#include <memory>

#include "platform/env/network.h"
#include "protocol/wire/messages.h"

namespace quorra::protocol {

// Joins lambdas into one callable, for std::visit.
template <class... Cases>
struct Overloaded : Cases... {
  using Cases::operator()...;
};
template <class... Cases>
Overloaded(Cases...) -> Overloaded<Cases...>;

// A Link that speaks in messages, of any size. Like a Link, it may be destroyed from inside its
// handlers.
class Channel {
 public:
  struct Handlers {
    // May throw CorruptData, before it has changed anything, to have the channel closed.
    std::function<void(wire::Message& message, Buffer payload)> on_message;
    // Called at most once, also for a malformed message. The channel is dead from then on.
    std::function<void(const std::string& reason)> on_closed;
    Task on_drained;
  };

  Channel(std::unique_ptr<Link> link, Handlers handlers);

  void send(const wire::Message& message, std::vector<Buffer> payload = {});
  size_t queued_bytes() const { return link_ ? link_->queued_bytes() : 0; }
  Time last_heard() const { return link_ ? link_->last_heard() : heard_before_closing_; }
  Link::Wait wait() const { return link_ ? link_->wait() : Link::Wait::kNone; }

 private:
  void send_in_fragments(std::vector<Buffer> pieces, wire::Fragment fragment);
  // Returns them all, once this is the last. Throws CorruptData.
  std::optional<Buffer> join(const wire::Fragment& fragment, ByteView bytes);

  std::unique_ptr<Link> link_;
  Buffer joined_;  // the fragments of the message that is arriving
  uint64_t joined_bytes_ = 0;
  Time heard_before_closing_;
  Lifetime lifetime_;
};

}  // namespace quorra::protocol
