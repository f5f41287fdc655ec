#include "protocol/wire/inbound_channels.h"

namespace quorra::protocol {

InboundChannels::InboundChannels(Network& network, Handlers handlers)
    : network_(network), handlers_(std::move(handlers)) {
  network.listen([this](std::unique_ptr<Link> link) {
    const ChannelId channel_id = ++last_;
    const auto on_message = [this, channel_id](wire::Message& message, Buffer payload) {
      handlers_.on_message(channel_id, message, std::move(payload));
    };
    const auto on_closed = [this, channel_id](const std::string&) {
      dismiss(channel_id);
      handlers_.on_left(channel_id);
    };
    const auto on_drained = [this, channel_id] { release_bulk(channel_id); };
    channels_.try_emplace(channel_id, std::move(link),
                          Channel::Handlers{on_message, on_closed, on_drained});
  });
}

void InboundChannels::send(ChannelId channel_id, const wire::Message& message,
                           std::vector<Buffer> payload) {
  const auto found = channels_.find(channel_id);
  if (found != channels_.end()) found->second.channel.send(message, std::move(payload));
}

void InboundChannels::send_bulk(ChannelId channel_id, wire::Message message,
                                std::vector<Buffer> payload) {
  if (!present(channel_id)) return;
  channels_.at(channel_id).bulk.emplace_back(std::move(message), std::move(payload));
  release_bulk(channel_id);
}

void InboundChannels::release_bulk(ChannelId channel_id) {
  if (!present(channel_id)) return;
  auto& [channel, bulk] = channels_.at(channel_id);
  for (; !bulk.empty() && channel.queued_bytes() == 0; bulk.pop_front())
    channel.send(bulk.front().first, std::move(bulk.front().second));
}

void InboundChannels::send_if_idle(ChannelId channel_id, const wire::Message& message) {
  if (queued_bytes(channel_id) == 0) send(channel_id, message);
}

size_t InboundChannels::queued_bytes(ChannelId channel_id) const {
  const auto found = channels_.find(channel_id);
  return found == channels_.end() ? 0 : found->second.channel.queued_bytes();
}

}  // namespace quorra::protocol
