#include "protocol/wire/inbound_channels.h"

#include <gmock/gmock.h>

#include "simulated/node.h"

namespace quorra::protocol {
namespace {

TEST(InboundChannels, MessageOvertakesAllButOneOfTheBulkMessagesBeforeIt) {
  simulated::World world{1};
  simulated::Fabric fabric{world};
  simulated::Node source{fabric, "source"}, copier{fabric, "copier"};
  const auto answer = [](InboundChannels& inbound, ChannelId channel_id) {
    for (const ShardId shard : {0, 1, 2})
      inbound.send_bulk(channel_id, wire::Record{shard}, {Buffer::copy_of(Bytes(1 << 20))});
    inbound.send(channel_id, wire::Record{9});
  };
  InboundChannels inbound(
      source, {[&](ChannelId channel_id, wire::Message&, Buffer) { answer(inbound, channel_id); }});
  std::vector<ShardId> arrived;
  Channel channel(copier.connect("source"), {[&](wire::Message& message, Buffer) {
                    arrived.push_back(std::get<wire::Record>(message).shard);
                  }});
  channel.send(wire::Alive{});
  world.run_for(10s);
  EXPECT_THAT(arrived, testing::ElementsAre(0, 9, 1, 2));
}

}  // namespace
}  // namespace quorra::protocol
