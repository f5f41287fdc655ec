// Adds a history's later runs to its histograms, for one block of cells at a time. A block's counts
// then stay in the processor's fastest cache.
#pragma once

#include "estimator/binned/later_runs.h"
#include "estimator/binned/windows.h"

namespace quorra::estimator::binned {

using LaneSet = std::bitset<kBlockCells>;

// It throws as Summaries does.
class Counter {
 public:
  virtual ~Counter() = default;

  // Calls visit(block, step) for each of those blocks at each of the steps. At any one step, the
  // blocks ascend. It may be called only once.
  virtual void for_each(BlockSet blocks, const std::function<void(uint32_t, uint32_t)>& visit) = 0;

  // These are about the block and step that are being visited, and their results last as long.
  virtual const NewCodes& new_codes() const = 0;
  // Only one of these two may be called. This appends to a summary's `histograms`.
  virtual void write(Bytes& out) = 0;
  // Only these lanes of the result are of any use. The others cost little.
  virtual const ByLane<WetCounts>& read(LaneSet lanes) = 0;
  // After read(). Replaces each rank, which is among the runs in its lane's window, with the place
  // in that window of the bin that has it. Any other number gets some place in the window.
  virtual void find_bins(std::span<ByLane<uint32_t>> ranks) const = 0;
};

// For this processor. The history must outlive the result.
std::unique_ptr<Counter> make_counter(const History& history, StepSet steps,
                                      const StripFormat& format);

}  // namespace quorra::estimator::binned
