// Adds a history's later runs to its histograms, for one block of cells at a time. A block's counts
// then stay in the processor's fastest cache.
#pragma once

#include "estimator/binned/later_runs.h"
#include "estimator/binned/windows.h"

namespace quorra::estimator::binned {

// It throws as Summaries does.
class Counter {
 public:
  virtual ~Counter() = default;

  // Blocks ascend, and any may be left out. Each is taken through all of the steps in order.
  virtual void go_to(uint32_t block, uint32_t step) = 0;

  // These are about that block and step. Their results last until the next go_to().
  virtual const NewCodes& new_codes() const = 0;
  // Only one of these two may be called. This appends to a summary's `histograms`.
  virtual void write(Bytes& out) = 0;
  virtual const ByLane<WetCounts>& read() = 0;
};

// For this processor. The history must outlive the result.
std::unique_ptr<Counter> make_counter(const History& history, StepSet steps,
                                      const StripFormat& format);

}  // namespace quorra::estimator::binned
