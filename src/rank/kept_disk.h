#pragma once

#include "rank/shard.h"

namespace quorra::rank {

// Counts a rank's kept values against server.kept_disk, if that is set. They are its archives,
// and what its records have that is in no archive yet.
class KeptDisk {
 public:
  KeptDisk(RankContext& context, const Shards& shards) : context_(context), shards_(shards) {}

  void reconcile();
  // The leader then proposes nothing. Copies go on, since they keep what was acknowledged safe.
  bool spent() const {
    return context_.config.kept_disk > 0 && bytes_ >= context_.config.kept_disk;
  }

 private:
  struct Tally {
    Epoch archived = 0, through = 0;
    uint64_t bytes = 0;
  };
  using Tallies = std::map<ShardId, Tally>;

  RankContext& context_;
  const Shards& shards_;
  Tallies tallies_;
  uint64_t bytes_ = 0;
  bool reading_ = false;
};

}  // namespace quorra::rank
