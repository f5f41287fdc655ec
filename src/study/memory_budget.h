// How a rank divides its part of its host's memory. sizing/memory.h works that out.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "study/ids.h"

namespace quorra::study {

// What the division depends on. Any of it may change while the rank runs.
struct MemoryDemand {
  uint32_t ranks_on_host = 1;  // which have equal parts
  uint32_t runs = 0;           // the study's count; 0 before it is founded
  std::vector<ShardId> primaries;
  std::vector<ShardId> arriving;  // to be loaded, so that it can become their primary
  bool disk_exhausted = false;
  bool slotted = false;   // format 7 or 8 has counted some of its runs
  uint64_t overflow = 0;  // at least the most that its shards have had together
  bool operator==(const MemoryDemand&) const = default;
};

struct MemoryBudget {
  uint64_t whole = 0;                 // its part
  uint32_t most_loaded = UINT32_MAX;  // shards; at least 1
  // Set if it has more primaries than that, and can go on all the same by leaving the states of all
  // but so many on disk.
  std::optional<uint32_t> states_in_memory;
  // Of runs' values. It is exceeded only if a single run's share is larger.
  uint64_t staging = 0;
  uint64_t buffered_staging = UINT64_MAX;  // the most of that for runs that their solvers keep
  // Set if it can have all its primaries only by not staging a run whose share is larger.
  uint64_t largest_run = UINT64_MAX;
  uint64_t records = 0;  // for an epoch's, its own and others'; as for staging
  // For series that outgrow their plan. Beyond it states are left on disk, unless the user has set
  // it: the leader then proposes no more runs.
  uint64_t overflow = UINT64_MAX;
  bool waits_at_overflow = true;
  // With a wet share, nobody knows which shards are dry. All markers then count as overflow.
  bool plans_each_shard = true;
};

}  // namespace quorra::study
