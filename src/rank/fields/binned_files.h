// How a binned field lies in records and checkpoints.
//
// A bundle's section of a record is a block (window_blocks.h). In window 0, each run's entry is its
// id (4 bytes). Window 1 + S is strip S. A run's entry there has, for each layer up to the last at
// which the strip is wet, the size of the strip's codes (LEB128), and those codes.
//
// In a checkpoint, the bundle's first section has the number of runs of each scenario, encoded. The
// rest are its summaries, as [strip][scenario][layer].
#pragma once

#include <map>

#include "estimator/binned/summaries.h"
#include "rank/fields/turns.h"
#include "rank/fields/window_blocks.h"
#include "rank/shard_arithmetic.h"

namespace quorra::rank {

// Adds a run's entries for these consecutive slabs of one field to the run that `block` is writing.
void add_strips(const RunValues& run, std::span<const SlabIndex> slabs, uint32_t strips,
                uint32_t first_window, BlockWriter& block);
// Appends the codes that such an entry has for each of so many layers. Throws CorruptData.
void split_entry(ByteView entry, uint32_t layers, std::vector<ByteView>& codes);

// Appends the bundle's section of a record. It only sorts the runs' parts by strip.
void write_binned_section(const ShardArithmetic& arithmetic, const BundleRuns& runs, Bytes& out);

// In the chain that begins so many layers into the bundle whose first slab this is.
estimator::binned::Strip strip_of(const estimator::Slab& first, uint32_t strip, uint32_t layer);

// One pass over some strips of a bundle, in a recipe's files. It holds a few megabytes of them at a
// time. Blocks, and throws CorruptData having set the segment at fault as damaged.
class BinnedScan {
 public:
  // For a caller that has counted the recipe's first records itself, and has the summaries.
  struct Start {
    size_t records;  // 0 to begin with the checkpoint
    std::vector<uint32_t> runs_by_scenario;
  };

  // The bundle has cells. `strips` ascend. `files` must outlive the scan.
  BinnedScan(const ShardArithmetic& arithmetic, ShardId shard, BundleIndex bundle,
             RecipeTables& files, std::span<const uint32_t> strips, bool needs_run_ids,
             const Start& start = {});

  // At the recipe's epoch.
  std::vector<uint32_t> runs_by_scenario() const;
  // Those of the records that it reads.
  uint32_t later_runs() const;

  // Goes on to the next of the strips.
  void next();
  // Of these steps of the chain that begins at this layer, the first few whose summaries may be in
  // memory together. It is at least one.
  estimator::binned::StepSet first_together(uint32_t scenario, uint32_t first_layer,
                                            estimator::binned::StepSet steps);
  // Gives `use` that strip's history in that chain, with the summaries of `steps` if it began with
  // the checkpoint. If they are large it waits for its turn, which lasts until it is called again.
  void with_history(uint32_t scenario, uint32_t first_layer, estimator::binned::StepSet steps,
                    const std::function<void(const estimator::binned::History&)>& use);

 private:
  // A run of the log.
  struct Logged {
    uint32_t scenario = 0;
    uint32_t place = 0;  // among that scenario's
  };
  struct Scenario {
    uint32_t counted = 0;  // at the start
    uint32_t later = 0;
    std::vector<uint32_t> later_ids;
  };
  // A run in which the present strip is wet.
  struct Wet {
    Logged run;
    const StoredSegment* record;
  };

  std::vector<StoredSegment::Later> expect_blocks(BundleIndex bundle, size_t first);
  void read_counts();
  void read_ids(uint32_t runs);
  std::span<const StoredSegment::Extent> summaries_of(uint32_t strip, uint32_t scenario,
                                                      uint32_t first_layer, uint32_t end_layer);
  std::vector<Buffer> read_summaries(uint32_t scenario, uint32_t first_layer, uint32_t end_layer);

  const estimator::Scenarios& scenarios_;
  const estimator::Slab first_slab_;
  const uint32_t layers_, first_section_;
  RecipeTables& files_;
  const SegmentPtr checkpoint_;  // null unless it begins with one
  const uint32_t counted_;       // at its start, in all scenarios
  std::vector<Scenario> of_scenarios_;
  std::vector<Logged> logged_;  // empty if the runs' ids were not read
  WindowScan windows_;
  std::span<const uint32_t> strips_;  // those that are still to come
  uint32_t strip_ = 0;
  // By the first of their extents, and how many those are.
  std::map<std::pair<const StoredSegment::Extent*, size_t>, StoredSegment::Later> summaries_ahead_;
  std::unique_lock<Turns> turn_;
  std::vector<Wet> wet_;
  std::vector<ByteView> codes_;  // [index in wet_][layer]
  std::vector<estimator::binned::History::WetRun> wet_runs_;
};

}  // namespace quorra::rank
