#pragma once

#include <list>
#include <map>
#include <memory>

#include "protocol/wire/channel.h"

namespace quorra::protocol {

// Identifies one inbound channel. An id is never reused.
using ChannelId = uint64_t;

// The channels that others have opened to a node.
class InboundChannels {
 public:
  struct Handlers {
    std::function<void(ChannelId, wire::Message&, Buffer)> on_message;
    std::function<void(ChannelId)> on_left;
  };

  InboundChannels(Network& network, Handlers handlers);

  // Does nothing if the peer has left.
  void send(ChannelId channel_id, const wire::Message& message, std::vector<Buffer> payload = {});
  // For what is large, and holds up no acknowledgment. It waits until nothing else is queued, so
  // that send() has at most one such message ahead of it.
  void send_bulk(ChannelId channel_id, wire::Message message, std::vector<Buffer> payload);
  // Sends only if nothing is queued, so that a peer who stops reading costs no memory.
  void send_if_idle(ChannelId channel_id, const wire::Message& message);
  bool present(ChannelId channel_id) const { return channels_.contains(channel_id); }
  size_t queued_bytes(ChannelId channel_id) const;
  Duration backlog() const { return network_.backlog(); }
  // Closes its channel. on_left is not called.
  void dismiss(ChannelId channel_id) { channels_.erase(channel_id); }
  void dismiss_all() { channels_.clear(); }

 private:
  struct Inbound {
    Inbound(std::unique_ptr<Link> link, Channel::Handlers handlers)
        : channel(std::move(link), std::move(handlers)) {}

    Channel channel;
    std::list<std::pair<wire::Message, std::vector<Buffer>>> bulk;
  };

  void release_bulk(ChannelId channel_id);

  const Network& network_;
  Handlers handlers_;
  std::map<ChannelId, Inbound> channels_;
  ChannelId last_ = 0;
};

}  // namespace quorra::protocol
