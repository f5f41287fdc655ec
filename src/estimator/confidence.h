// Sampling error: how far the percentiles of some runs may be from the true ones, which infinitely
// many runs would give (docs/reference/accuracy.md#sampling-error).
#pragma once

#include <cstdint>

#include "platform/base/codec.h"

namespace quorra::estimator {

constexpr double kConfidence = 0.95;

// The true percentile lies between the counted values of these ranks, from 1, with at least that
// confidence. A rank of 0 means that the runs are too few to set a limit on that side.
struct ConfidenceRanks {
  uint32_t lower = 0;
  uint32_t upper = 0;
  QUORRA_FIELDS(lower, upper)
};

// The `counted` and `uncounted` runs must together be a random sample, in which `runs_per_draw` are
// at least as good as one independent draw. The ranks hold whatever the values of the uncounted
// runs, which have failed or are still running. 0 < `percentile` < 100.
ConfidenceRanks confidence_ranks(double percentile, uint32_t counted, uint32_t uncounted,
                                 uint32_t runs_per_draw = 1);

// How many equal runs are at least as good as some weighted ones, wherever in a cell's order the
// heaviest fall; and how many the `missing` weight is worth, at that rate.
struct EqualRuns {
  uint32_t counted = 0;
  uint32_t uncounted = 0;
};
EqualRuns equal_runs(double counted_weight, double heaviest, double missing);

// A percentile whose target_rank() is `rank`.
constexpr double percentile_at(uint32_t rank, uint32_t runs) { return 100 * (rank - 0.5) / runs; }

}  // namespace quorra::estimator
