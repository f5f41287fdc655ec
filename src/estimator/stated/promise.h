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

// The most that the chance can be, over the launcher's shuffle, that a series breaks its promise.
constexpr double kRiskPerSeries = 1e-12;

// Of the error at the median: a half at p5 and p95, a fifth at p1 and p99, and linear in between.
// Further out, it keeps its proportion to the tail.
double default_share(double percentile);

// Makes `spec` state this error at the median, and its default share at each other percentile, for
// its planned runs.
void state_error(EstimatorSpec& spec, double points, uint32_t window);

// An error in percentile points, as a number of ranks among `runs` values. 0 means exact.
uint32_t allowed_ranks(double points, uint32_t runs);

// Whether a reading's bound, as a share of the runs, is beyond an error in percentile points. The
// margin covers the rounding of the bound.
constexpr bool is_outside(double bound, double points) {
  return bound > points / 100 * (1 + 2e-6) + 1e-7;
}

// If so, that is cheaper than markers, and the answers are exact at every declared run count.
bool keeps_every_value(const EstimatorSpec& spec);

namespace stated {

// If so, a marker's counts take 64 bits instead of 32.
inline bool has_wide_counts(const StatedError& stated) { return stated.run_counts.back() > 12'000; }

// Where one percentile's answer, at one declared run count, may still come from. A gap lies outside
// once so many values are known to be on one side of it that the answer must be on that side too.
struct Corridor {
  float under, over;  // how many are enough, below the gap and above it
  float limit;        // the most values that a gap inside may hold
  // These only guide the moves.
  float per_under, per_over, weight;

  float room() const { return std::max(tuning::kSpareRoom * limit, limit + 0.25f); }
  bool holds(float values_under, float values_over) const {
    return values_under < under && values_over < over;
  }
};

// Immutable. It uses only arithmetic that rounds alike on every processor.
class Promise {
 public:
  explicit Promise(const EstimatorSpec& spec);

  // The markers that a series has before it overflows.
  uint32_t slots() const { return slots_; }
  // Series keep every value until their first round, which comes after at most this many runs.
  uint32_t longest_warm_up() const { return warm_up_; }
  bool keeps_every_value() const { return warm_up_ > run_counts_.back(); }
  uint32_t max_runs() const { return max_runs_; }
  // Without overflow, for values of this size.
  size_t bytes_per_series(size_t value_bytes) const;

  // The first run count above `runs` that ends with a round.
  uint32_t next_round(uint32_t step, uint32_t runs) const;
  // The most gaps that the round after `runs` runs may split.
  uint32_t moves(uint32_t runs) const;
  // Beyond this pressure, a series had better take another marker now than many later.
  float most_pressure(uint32_t runs) const;

  // For the value that follows the first `runs`.
  std::span<const Corridor> corridors(uint32_t runs) const;
  // Those that can refuse a value until that run count, each as wide as it becomes by then.
  std::vector<Corridor> widest_corridors(uint32_t runs, uint32_t until) const;

  // What a reading of each listed percentile keeps to, after `runs` runs.
  struct Target {
    float rank;
    float allowed;  // ranks of error
    float at_end;   // the same at the next declared run count
  };
  std::vector<Target> targets(uint32_t runs) const;

 private:
  struct Stretch {
    uint32_t end;  // it serves run counts below this
    std::vector<Corridor> corridors;
  };

  std::vector<Corridor> draw_corridors(uint32_t runs, uint32_t count, double risk) const;
  uint32_t slots_needed() const;

  std::vector<double> percentiles_, errors_;
  std::vector<uint32_t> run_counts_;
  uint32_t window_;
  std::vector<Stretch> stretches_;
  bool wide_counts_;
  uint32_t max_runs_, slots_, warm_up_;
};

}  // namespace stated
}  // namespace quorra::estimator
