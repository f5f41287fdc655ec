#pragma once

#include <map>

#include "protocol/wire/visitors.h"
#include "rank/shard.h"

namespace quorra {

// Hands this rank's records and checkpoints to the ranks that fetch them.
class Supplier {
 public:
  Supplier(RankContext& context, Visitors& visitors, const Shards& shards)
      : context_(context), visitors_(visitors), shards_(shards) {}

  void receive(VisitorId visitor, const wire::GetRecord& request);
  void receive(VisitorId visitor, const wire::GetCheckpoint& request);
  void greet(VisitorId visitor) { waiting_.try_emplace(visitor); }
  void forget(VisitorId visitor) { waiting_.erase(visitor); }
  void reconcile();
  void heartbeat();

 private:
  // Returns false if the record has yet to be made.
  bool answer(VisitorId visitor, const wire::GetRecord& request);
  void send_from_log(VisitorId visitor, const Shard& shard, BundlePtr first);
  wire::NotHeld not_held(ShardId shard) const;

  RankContext& context_;
  Visitors& visitors_;
  const Shards& shards_;
  // Has an entry for every rank that fetches from this one.
  std::map<VisitorId, std::map<ShardId, wire::GetRecord>> waiting_;
};

}  // namespace quorra
