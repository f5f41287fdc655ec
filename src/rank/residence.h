#pragma once

#include "rank/shard.h"

namespace quorra::rank {

// Keeps a rank within its part of its host's memory, whatever it is given: it sets the context's
// budget, and says which shards may be loaded. The others are read from disk, as a backup's are.
// Of those that are loaded, it says which must leave their states on disk, and be slow to fold.
class Residence {
 public:
  Residence(RankContext& context, const Shards& shards)
      : context_(context), shards_(shards), unregistered_(context.config.ranks_on_host) {}

  // Call it before the shards reconcile.
  void reconcile();

 private:
  uint32_t ranks_on_host();
  void share_out_overflow();
  bool awaits_a_fold(const Shard& shard) const;

  RankContext& context_;
  const Shards& shards_;
  std::set<RankName> unregistered_;  // on this host, although the ledger does not say so yet
  std::optional<study::MemoryDemand> demand_;
  std::vector<ShardId> resident_;  // ascending
};

}  // namespace quorra::rank
