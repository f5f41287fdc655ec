#pragma once

#include "coordinator/rank_sessions.h"

namespace quorra::coordinator {

// What the shards take on the ranks' disks, as the ranks last reported it. Shards may differ a
// thousandfold, so nothing here is an average. It is for one moment: keep it no longer.
class DiskUse {
 public:
  DiskUse(const protocol::LedgerState& ledger, const RankViews& ranks);

  // By shard, that of the copy which is furthest on.
  const std::vector<wire::CopySize>& sizes() const { return sizes_; }
  // Fills in what that rank's directive says of disks.
  void inform(const RankView& rank, wire::Directive& directive) const;
  // Whether some shard that the rank lacks would not fit on it.
  bool is_cramped(const RankView& rank) const;
  // The bytes of the shards that are placed on it.
  uint64_t held_by(const RankName& name) const;

 private:
  uint64_t to_inherit(const RankView& rank) const;

  const protocol::LedgerState& ledger_;
  std::vector<wire::CopySize> sizes_;
  uint64_t all_ = 0, largest_ = 0, heaviest_rank_ = 0;
  std::map<uint64_t, uint32_t> on_device_, in_folder_;  // how many ranks, by the identity of each
};

}  // namespace quorra::coordinator
