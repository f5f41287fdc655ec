#pragma once

#include <bitset>
#include <optional>

#include "platform/env/loop.h"
#include "protocol/ledger/entry.h"
#include "study/layout.h"

namespace quorra::simulated {

constexpr uint64_t kStudyId = 0x5717d1;
constexpr double kThreshold = 400;  // about half of the values exceed it

// Which numbering of the cells a solver uses. Runs on different ones must not be mixed.
using MeshId = uint32_t;

// A study small enough to simulate in milliseconds, and the cluster that it starts on.
struct Shape {
  uint64_t seed = 1;
  uint32_t ranks = 3;
  uint32_t ranks_per_host = 1;
  uint32_t ranks_on_first_host = 0;  // if it differs
  uint32_t replicas = 2;
  bool may_keep_one_copy = false;  // once all ranks but one are drained
  uint32_t coordinators = 2;
  uint32_t runs = 12;
  uint32_t shards = 6;
  uint32_t shard_cells = estimator::kTileCells;  // too few for a sparse part, which needs 64
  uint32_t steps = 3;
  uint32_t fields = 1;  // the second is in float64
  // Of the second field, if it has fewer than the first. Its steps are the run's last.
  uint32_t second_cells = 0;
  uint32_t second_steps = 0;
  bool fields_swapped = false;  // so that a shard's first slabs are the ones that may be empty
  study::Bundling bundling;
  estimator::EstimatorKind estimator = estimator::EstimatorKind::kBracketed;
  bool begins_slotted = false;  // a stated error is as in format 8, until the study is upgraded
  mutable bool is_upgraded = false;
  bool dry = false;          // most cells are 0 in most runs, and some in all
  bool idle_shard = false;   // the first is all 0, so that its log hardly grows
  bool river = false;        // all but the first are, so that it is far larger than the others
  bool rising = false;       // each run's values are above the last one's, so that series overflow
  bool moments = false;      // and the first field's sensitivity to one input
  bool keep_values = false;  // of every field
  std::bitset<2> binned;     // the fields that have `error_in_units`
  estimator::ErrorInUnits error_in_units{2};
  bool smooth = false;  // a value differs little from that of the step before
  bool uneven = false;  // only one run in five is wet in more than the first cells of a shard
  std::optional<double> outside;  // if runs have footprints, the value of every other cell
  uint32_t runs_worth_a_state = 2;
  uint64_t unindexed_bytes = UINT64_MAX;  // see RankConfig
  uint32_t scenarios = 1;
  uint32_t staged_runs = 8;                // each rank's budget, in runs of its share at the start
  uint64_t buffered_staging = UINT64_MAX;  // the most of that for runs that their solvers keep
  uint64_t largest_run = UINT64_MAX;       // see MemoryBudget
  // A host has memory for so many shards for each rank that it begins with; otherwise for all.
  std::optional<uint32_t> loaded_shards;
  bool from_disk = false;  // states without memory are rebuilt for each fold, or else commits wait
  uint64_t overflow_bytes = UINT64_MAX;  // each rank's budget
  uint64_t record_bytes = 1 << 30;       // each rank's budget
  uint64_t handoff_bytes = 1 << 30;      // likewise
  mutable uint64_t kept_disk = 0;        // of the ranks that start from now on
  uint64_t disk_reserve = 0;
  uint64_t disk_spare = 0;
  uint64_t ledger_log_bytes = protocol::kUsualLogBytes;
  double checkpoint_log_ratio = 0.5;
  bool high_water_mark_rises =
      true;  // or else the high-water mark knows only that the study has begun
  Duration rank_timeout = 3s;
  Duration least_hedge = 1s;
  bool moves_are_costly = false;  // the leader takes the shards to be large
  Duration silence_timeout = 8s;
  Duration step_timeout = 1h;
  size_t rank_descriptors = SIZE_MAX;
  size_t coordinator_descriptors = SIZE_MAX;

  study::Layout layout() const;
  std::string host_of_rank(size_t index) const;
  uint64_t staging_bytes() const;
  // What the attempt sends. No two attempts send the same, even at one run.
  double value_of(RunId run, Token token, SlabIndex slab, uint64_t cell) const;
  bool attaches(Token token, uint64_t cell) const;
  bool limits_descriptors() const {
    return rank_descriptors != SIZE_MAX || coordinator_descriptors != SIZE_MAX;
  }
};

}  // namespace quorra::simulated
