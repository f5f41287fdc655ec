#pragma once

#include "rank/shard.h"

namespace quorra::rank {

// Counts a rank's kept values, which are its archives, and what its records have that is in no
// archive yet. They may take server.kept_disk. Without that, they may take what was planned, and
// then up to four fifths of the room that the disk's other users leave.
class KeptDisk {
 public:
  KeptDisk(RankContext& context, const Shards& shards) : context_(context), shards_(shards) {}

  void reconcile();
  // The leader then proposes nothing. Copies go on, since they keep what was acknowledged safe.
  bool spent() const;
  uint64_t bytes_of(ShardId shard) const;

 private:
  struct Tally {
    Epoch archived = 0, through = 0;
    uint64_t bytes = 0, in_archives = 0;
  };
  using Tallies = std::map<ShardId, Tally>;

  RankContext& context_;
  const Shards& shards_;
  Tallies tallies_;
  uint64_t bytes_ = 0;
  bool reading_ = false;
};

}  // namespace quorra::rank
