#pragma once

#include <map>
#include <set>

#include "coordinator/copies.h"

namespace quorra::coordinator {

// Follows up the copies that a Commit counted on. Its runs are not acknowledged while the leader
// knows that they have too few, and a handoff that has become a run's last copy is read again.
class LostCopies {
 public:
  LostCopies(const LeaderContext& context, const RankViews& ranks)
      : context_(context), ranks_(ranks) {}

  // While the leader serves: after each publication, and before any solver is answered.
  void step();
  // Of a published epoch.
  bool is_short(Epoch epoch) const { return short_.contains(epoch); }
  // The shards of which this rank kept a last copy, when a rank last came or went. Ascending.
  std::vector<ShardId> last_copies_on(const RankName& rank) const;

 private:
  bool lacks_a_copy(Epoch epoch) const;
  bool may_have(const RankView& rank, ShardId shard, Epoch epoch, Token token) const;
  void find_last_copies();

  const LeaderContext& context_;
  const RankViews& ranks_;
  std::optional<Epoch> judged_;  // and all before it
  std::set<Epoch> short_;
  std::vector<bool> up_;
  std::map<RankName, std::set<ShardId>> last_copies_;
};

}  // namespace quorra::coordinator
