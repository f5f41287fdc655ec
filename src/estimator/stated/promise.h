// An error that is stated before the study, and all that follows from it for every series alike.
// docs/reference/accuracy.md has the argument.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "estimator/estimator.h"
#include "estimator/stated/tuning.h"

namespace quorra::estimator {

// Of the error at the median: a half at p5 and p95, a fifth at p1 and p99, and linear in between.
// Further out, it keeps its proportion to the tail.
double default_share(double percentile);

// Makes `spec` state this error at the median, and its default share at each other percentile.
void state_error(EstimatorSpec& spec, double points);
// For a study with a stated error that begins now.
BlockSchedule fresh_schedule(const EstimatorSpec& spec);

// An error in percentile points, as a number of ranks among `runs` values. 0 means exact.
uint32_t allowed_ranks(double points, uint32_t runs);

// Whether a reading's bound, as a share of the runs, is beyond an error in percentile points. The
// margin covers the rounding of the bound.
constexpr bool is_outside(double bound, double points) {
  return bound > points / 100 * (1 + 2e-6) + 1e-7;
}

// If so, that is cheaper than markers, and the answers are exact up to the last planned count.
bool keeps_every_value(const EstimatorSpec& spec);

namespace stated {

// If so, a marker's counts take 64 bits instead of 32.
inline bool has_wide_counts(const StatedError& stated) { return stated.run_counts.back() > 12'000; }

// What one percentile asks of a gap. Any runs may still come, and any may be the last. But a gap
// with many values on one side can hold the answer only once there are so many runs that these are
// that side's share of them, and the error is then more ranks too.
struct Claim {
  // The ranks of error for each run, for each value below the gap, and for each above. All are
  // rounded down.
  float per_run, per_under, per_over;
  // So many values on one side put the answer there, however far the study is extended.
  float under, over;
  float level;  // the percentile over 100

  // The fewest ranks of error that are allowed at a run count at which the gap may hold the answer.
  float ranks(float values_under, float values_over, float runs) const {
    if (values_under >= under || values_over >= over) return kAnyRanks;
    return std::max(std::max(values_under * per_under, values_over * per_over), runs * per_run);
  }
  static constexpr float kAnyRanks = 1 << 22;
};

// The fewest for any of the claims. It never falls, since all three arguments only grow.
inline float ranks_allowed(std::span<const Claim> claims, float under, float over, float runs) {
  float ranks = Claim::kAnyRanks;
  for (const Claim& claim : claims) ranks = std::min(ranks, claim.ranks(under, over, runs));
  return ranks;
}

// No more than ranks_allowed(), and it rises with every run.
inline float ranks_paced(std::span<const Claim> claims, float under, float over, float runs) {
  float ranks = Claim::kAnyRanks;
  for (const Claim& claim : claims) {
    const float own = claim.ranks(under, over, runs);
    ranks = std::min(ranks, own - (own - runs * claim.per_run) * tuning::kPacedShare);
  }
  return ranks;
}

// The most values that a gap may hold.
inline float limit_of(float ranks) { return 2 * float(int32_t(ranks)); }

// A gap with this many is full: further values escape, and only a drop can widen it.
inline float full_width(float limit) {
  return limit - float(int32_t(limit * tuning::kReservedShare));
}

// How many markers beyond its slots a series keeps, if dropping them would fill gaps.
constexpr uint32_t reserve_for(uint32_t slots) {
  return std::max(slots / 2, tuning::kLeastReserve);
}

// Immutable. It uses only arithmetic that rounds alike on every processor.
class Promise {
 public:
  explicit Promise(const EstimatorSpec& spec);

  // The markers that a series has before it overflows.
  uint32_t slots() const { return slots_; }
  // The same, or more once the study has gone beyond its planned counts.
  uint32_t slots_after(uint32_t runs) const;
  bool keeps_every_value() const { return warm_up_ > run_counts_.back(); }
  uint32_t max_runs() const { return max_runs_; }
  bool has_wide_counts() const { return wide_counts_; }
  size_t slotted_bytes(size_t value_bytes) const;
  // The most that a packed series of such values takes, with the records of its unfinished block,
  // up to so many runs or the planned count. This is for runs that finish in an ordinary order.
  size_t peak_bytes(size_t value_bytes, uint32_t runs) const;
  // What it takes beyond that if a fifth of the runs, with like values, are retried at the end.
  size_t retry_bytes(size_t value_bytes, uint32_t runs) const;
  // What a series adds to the log in so many runs, in an ordinary order.
  double log_bytes(size_t value_bytes, uint32_t runs) const;
  // Whether a series would outgrow its plan, if every claim bound it beyond `under` and `over` too.
  bool ends_of_claims_save_room() const;

  // The first run count above `runs` that ends with a round.
  uint32_t next_round(uint32_t step, uint32_t runs) const;

  std::span<const Claim> claims() const { return claims_; }

  // What a reading of each listed percentile keeps to, after `runs` runs.
  struct Target {
    float rank;
    float allowed;  // ranks of error
  };
  std::vector<Target> targets(uint32_t runs) const;

 private:
  uint32_t longest_round() const;
  // By the end of a study that has, or will have, so many runs.
  uint32_t most_markers(uint32_t runs) const {
    return std::max(runs, run_counts_.back()) + thresholds_;
  }
  size_t marker_bytes(size_t value_bytes) const { return value_bytes + (wide_counts_ ? 8 : 4); }

  std::vector<double> percentiles_, errors_;
  std::vector<uint32_t> run_counts_;
  std::vector<Claim> claims_;
  bool wide_counts_, chooses_slots_;
  uint32_t thresholds_, max_runs_, slots_;
  uint32_t warm_up_;  // the most runs before a series' first round; it keeps every value till then
};

}  // namespace stated
}  // namespace quorra::estimator
