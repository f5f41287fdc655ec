#pragma once

#include <map>
#include <memory>

#include "protocol/wire/channel.h"

namespace quorra {

// Numbers the channels that others have opened to a node. Never reused.
using VisitorId = uint64_t;

// The channels that others have opened to a node.
class Visitors {
 public:
  struct Handlers {
    std::function<void(VisitorId, wire::Message&, Buffer)> on_message;
    std::function<void(VisitorId)> on_left;
  };

  Visitors(Network& network, Handlers handlers);

  // Does nothing if the visitor has left.
  void send(VisitorId visitor, const wire::Message& message, std::vector<Buffer> bulk = {});
  // Sends only if nothing is queued, so that a visitor who stops reading costs no memory.
  void send_if_idle(VisitorId visitor, const wire::Message& message);
  bool present(VisitorId visitor) const { return channels_.contains(visitor); }
  size_t queued_bytes(VisitorId visitor) const;
  // Closes its channel. on_left is not called.
  void dismiss(VisitorId visitor) { channels_.erase(visitor); }
  void dismiss_all() { channels_.clear(); }

 private:
  Handlers handlers_;
  std::map<VisitorId, Channel> channels_;
  VisitorId last_ = 0;
};

}  // namespace quorra
