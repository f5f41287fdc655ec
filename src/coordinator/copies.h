#pragma once

#include <optional>
#include <vector>

#include "coordinator/rank_sessions.h"

namespace quorra::coordinator {

// What the ranks that are up say that they have of each shard, as codes or as handoffs. It only
// reads the appended ledger and the views, which must outlive it.
class Copies {
 public:
  Copies(const protocol::LedgerState& ledger, const RankViews& ranks)
      : ledger_(ledger), ranks_(ranks) {}

  // The epoch up to which the rank's files rebuild the shard, counting a prepared record that has
  // been committed since. Nothing unless the rank is up, and has a copy.
  std::optional<Epoch> stored(const RankView& rank, ShardId shard) const;
  // Whether the rank's copy, and then handoffs, reach the newest epoch.
  bool sufficient(const RankView& rank, ShardId shard) const;
  // Whether any rank's copy is sufficient.
  bool rebuildable(ShardId shard) const;
  // Whether the rank's copy has an epoch that one of the shard's holders lacks, or may lack.
  bool is_ahead_of_a_holder(const RankView& rank, ShardId shard) const;
  // The newest epoch, up to `published`, that every holder of every shard has.
  Epoch replicated(Epoch published, uint32_t replicas) const;
  Epoch replicated_of(ShardId shard, Epoch published, uint32_t replicas) const;

 private:
  bool kept_after(Epoch epoch, ShardId shard) const;

  const protocol::LedgerState& ledger_;
  const RankViews& ranks_;
};

}  // namespace quorra::coordinator
