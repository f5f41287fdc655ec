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
  // The same, of one that has been looked up already, or found to be missing.
  std::optional<Epoch> stored_in(const RankView& rank, const wire::Holding* holding) const;
  // Calls visit(shard, is_primary, holding) for each shard that is placed on the rank. The holding
  // is null if it reports none. This reads each list once, and so is far quicker than to look up
  // each holder of each shard.
  void for_each_held(const RankView& rank, const auto& visit) const {
    const std::span<const ShardId> primaries = ledger_.primary_shards(rank.name());
    const std::vector<wire::Holding>& holdings = rank.report.holdings;
    auto primary = primaries.begin();
    auto next = holdings.begin();
    for (const ShardId shard : ledger_.held_shards(rank.name())) {
      while (next != holdings.end() && next->shard < shard) ++next;
      const bool is_primary = primary != primaries.end() && *primary == shard;
      primary += is_primary;
      visit(shard, is_primary, next != holdings.end() && next->shard == shard ? &*next : nullptr);
    }
  }
  // The only shards that a step needs to look at, ascending. Each of the rest has `replicas`
  // holders, which are up, not shed, know the placement and have the newest epoch; the primary in
  // memory too.
  std::vector<ShardId> troubled(uint32_t replicas) const;
  // Whether the rank's copy, and then handoffs, reach the newest epoch.
  bool sufficient(const RankView& rank, ShardId shard) const;
  // Whether any rank's copy is sufficient.
  bool rebuildable(ShardId shard) const;
  bool are_rebuildable(uint32_t replicas) const;
  // Whether the rank's copy has an epoch that one of the shard's holders lacks, or may lack.
  bool is_ahead_of_a_holder(const RankView& rank, ShardId shard) const;
  // No holder has yet to read files that it found after a stop, and which may have decayed. Such a
  // copy is served from and added to, but no other is given up on the strength of it.
  bool are_checked() const;
  bool are_checked(ShardId shard) const;
  // The newest epoch, up to `published`, that every holder of every shard has.
  Epoch replicated(Epoch published, uint32_t replicas) const;
  Epoch replicated_of(ShardId shard, Epoch published, uint32_t replicas) const;

 private:
  const protocol::LedgerState& ledger_;
  const RankViews& ranks_;
};

}  // namespace quorra::coordinator
