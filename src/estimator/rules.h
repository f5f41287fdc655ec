// What all series of a bracketed estimator share: the layout of a marker, where markers are wanted
// and when they move. All of it depends on the study and the run count, never on values.
#pragma once

#include <array>
#include <mutex>
#include <vector>

#include "estimator/estimator.h"

namespace quorra::estimator {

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

// Tiles move their markers at different run counts, so that no epoch pays for all of them.
constexpr uint32_t kPhases = 16;
constexpr uint32_t phase_of(uint64_t cell, uint32_t step) {
  return (cell / kTileCells + uint64_t{5} * step) % kPhases;
}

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
    // A new extreme makes a marker of the old one if its gap holds more than this.
    Real heavy_bottom, heavy_top;

    // Rises with the rank, fastest where a percentile is likely to end up.
    Real demand(Real rank) const { return demand_table[int(rank * demand_scale + Real(0.5))]; }
  };

  explicit Rules(const EstimatorSpec& spec);

  int markers() const { return markers_; }
  // A series is this many keys: its first values, and later the extremes, keys and words.
  uint32_t words() const { return 2 * markers_ + 2; }
  uint32_t warm_up() const { return words(); }
  uint32_t codes() const { return markers_ + 1; }
  uint32_t max_runs() const { return layout_.max_runs; }
  const WordLayout& layout() const { return layout_; }

  // The first run count above `runs` at which markers move.
  uint32_t next_move(uint32_t runs, uint32_t phase) const;
  Moment moment(uint32_t runs) const;

 private:
  // Two for each doubling of the run count, filled on first use.
  struct Era {
    std::once_flag filled;
    std::vector<Real> demand;
  };

  int markers_;
  WordLayout layout_;
  std::vector<double> percentiles_;
  std::vector<uint32_t> rounds_;  // each tile moves once from one of these run counts to the next
  mutable std::array<Era, 40> eras_;
};

}  // namespace quorra::estimator
