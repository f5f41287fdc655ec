// What all series of a bracketed estimator share: the layout of a marker, where markers are wanted
// and when they move. All of it depends on the study and the run count, never on values.
#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "estimator/estimator.h"
#include "estimator/tuning.h"

namespace quorra::estimator {

constexpr int kMarkers = 15;
// The first values are all kept, until there are enough to give the extremes and every marker.
constexpr uint32_t kWarmUp = 2 * kMarkers + 3;

// A young marker still has the neighbours that it was born between.
enum class Stage : uint32_t {
  kSettled,
  kStepped,   // young, and placed by the step
  kObserved,  // young, and placed on an observed value
  kWatching,  // a copy of the marker below, waiting for a value in the gap above
};

// A marker's counts, in one word. From the lowest bit: `low`, the fewest values that can be at or
// below its key; the slack, a small float that is rounded up; how far through the slack the count
// is thought to be; and the Stage. Counting a value is adding 1 to the word.
struct WordLayout {
  static constexpr int kStageShift = 30;
  int slack_shift;
  int slack_precision;  // mantissa bits
  int fraction_shift;
  uint32_t max_runs;

  constexpr uint32_t low_mask() const { return (1 << slack_shift) - 1; }
  constexpr uint32_t slack_mask() const { return (1 << (fraction_shift - slack_shift)) - 1; }
  constexpr uint32_t fraction_mask() const { return (1 << (kStageShift - fraction_shift)) - 1; }
};

// Each step has its rounds at other run counts, so that no epoch pays for all of them. Cells play
// no part in this, so that a slab has one phase wherever it is cut.
constexpr uint32_t kPhases = 128;
constexpr uint32_t phase_of(uint32_t step) { return step * 79 % kPhases; }

// Thread-safe.
template <class Real>
class Rules {
 public:
  // What holds at one run count.
  struct Moment {
    Real runs;
    Real per_run;
    Real demand_scale;
    const Real* demand_table;
    int last_bin;  // of that
    // A new extreme makes a marker of the old one if its gap holds more than this.
    Real heavy_bottom, heavy_top;

    // Rises with the rank, fastest where a percentile is likely to end up.
    Real demand(Real rank) const { return demand_table[int(rank * demand_scale + Real(0.5))]; }
  };

  explicit Rules(const EstimatorSpec& spec);

  uint32_t max_runs() const { return layout_.max_runs; }
  const WordLayout& layout() const { return layout_; }

  // As in Sketch. The first round ends the warm-up.
  uint32_t next_round(uint32_t step, uint32_t runs) const;
  // About half of the runs since the last round, when the next is at `round`.
  static uint32_t half_way(uint32_t round) { return round / (2 * tuning::kRoundsPerGrowth + 2); }
  Moment moment(uint32_t runs) const;

 private:
  // Two for each doubling of the run count, filled on first use.
  struct Era {
    std::once_flag filled;
    std::vector<Real> demand;
  };

  WordLayout layout_;
  std::vector<double> percentiles_;
  std::vector<uint32_t> spans_;  // each slab has one round from one of these run counts to the next
  mutable std::array<Era, 40> eras_;
};

}  // namespace quorra::estimator
