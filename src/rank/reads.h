#pragma once

#include "protocol/wire/inbound_channels.h"
#include "rank/shard.h"

namespace quorra::rank {

// Answers a reader from exactly the state that it names: in memory, or rebuilt from the disk.
void answer_read(RankContext& context, protocol::InboundChannels& inbound, const Shards& shards,
                 protocol::ChannelId reader, wire::Read read);

}  // namespace quorra::rank
