#pragma once

#include <map>

#include "protocol/wire/inbound_channels.h"
#include "rank/shard.h"

namespace quorra::rank {

// Hands this rank's records, archives and checkpoints to the ranks that fetch them.
class Supplier {
 public:
  Supplier(RankContext& context, protocol::InboundChannels& inbound, Shards& shards)
      : context_(context), inbound_(inbound), shards_(shards) {}

  void receive(protocol::ChannelId channel_id, const wire::GetRecord& request);
  void receive(protocol::ChannelId channel_id, const wire::GetCheckpoint& request);
  void receive(protocol::ChannelId channel_id, const wire::GetArchives& request);
  void greet(protocol::ChannelId channel_id) { waiting_.try_emplace(channel_id); }
  void forget(protocol::ChannelId channel_id) { waiting_.erase(channel_id); }
  void reconcile();
  void heartbeat();

 private:
  // Returns false if the record has yet to be made.
  bool answer(protocol::ChannelId channel_id, const wire::GetRecord& request);
  void send_from_log(protocol::ChannelId channel_id, const Shard& shard, SegmentPtr first);
  wire::NotHeld not_held(ShardId shard) const;

  RankContext& context_;
  protocol::InboundChannels& inbound_;
  Shards& shards_;
  // Has an entry for every rank that fetches from this one.
  std::map<protocol::ChannelId, std::map<ShardId, wire::GetRecord>> waiting_;
};

}  // namespace quorra::rank
