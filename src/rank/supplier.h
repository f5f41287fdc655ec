#pragma once

#include <map>

#include "protocol/wire/inbound_channels.h"
#include "rank/shard.h"

namespace quorra {

// Hands this rank's records and checkpoints to the ranks that fetch them.
class Supplier {
 public:
  Supplier(RankContext& context, InboundChannels& inbound, const Shards& shards)
      : context_(context), inbound_(inbound), shards_(shards) {}

  void receive(ChannelId channel_id, const wire::GetRecord& request);
  void receive(ChannelId channel_id, const wire::GetCheckpoint& request);
  void greet(ChannelId channel_id) { waiting_.try_emplace(channel_id); }
  void forget(ChannelId channel_id) { waiting_.erase(channel_id); }
  void reconcile();
  void heartbeat();

 private:
  // Returns false if the record has yet to be made.
  bool answer(ChannelId channel_id, const wire::GetRecord& request);
  void send_from_log(ChannelId channel_id, const Shard& shard, SegmentPtr first);
  wire::NotHeld not_held(ShardId shard) const;

  RankContext& context_;
  InboundChannels& inbound_;
  const Shards& shards_;
  // Has an entry for every rank that fetches from this one.
  std::map<ChannelId, std::map<ShardId, wire::GetRecord>> waiting_;
};

}  // namespace quorra
