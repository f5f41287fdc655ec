#include "estimator/stated/promise.h"

#include <algorithm>
#include <cmath>

#include "estimator/accuracy.h"
#include "estimator/stated/tuning.h"

namespace quorra::estimator {
namespace {

// Corridors are drawn this many times up to each declared run count.
constexpr uint32_t kStretches = 128;
constexpr uint32_t kPhases = 16;

// Of `marked` runs among `runs` in shuffled order, more than this many are among the first `drawn`
// with a probability of at most `risk`. It sums the hypergeometric terms outwards from the mode.
uint32_t most_drawn(double runs, double marked, double drawn, double risk) {
  const double fewest = std::max(0.0, drawn + marked - runs), most = std::min(marked, drawn);
  const double mode = std::clamp(std::floor((drawn + 1) * (marked + 1) / (runs + 2)), fewest, most);
  const auto next_over = [&](double c) {
    return (marked - c) * (drawn - c) / ((c + 1) * (runs - marked - drawn + c + 1));
  };
  // Leaving terms out of the total only overstates the tail.
  double total = 1, term = 1;
  for (double c = mode; c > fewest && term > 1e-3; --c) total += term /= next_over(c - 1);
  term = 1;
  for (double c = mode; c < most; ++c) {
    // The ratios fall, so a geometric series bounds the tail.
    const double ratio = next_over(c);
    if (ratio < 1 && term * ratio / (1 - ratio) <= risk * total) return c;
    total += term *= ratio;
  }
  return most;
}

}  // namespace

double default_share(double percentile) {
  const double tail = std::min(percentile, 100 - percentile);
  if (tail <= 1) return tail / 5;
  return tail <= 5 ? 0.2 + 0.3 * (tail - 1) / 4 : 0.5 + 0.5 * (tail - 5) / 45;
}

void state_error(EstimatorSpec& spec, double points, uint32_t window) {
  spec.kind = EstimatorKind::kStated;
  spec.stated = {.run_counts = {spec.planned_runs}, .window = window};
  for (const double percentile : spec.percentiles)
    spec.stated.errors.push_back(points * default_share(percentile));
}

uint32_t allowed_ranks(double points, uint32_t runs) { return points * runs / 100 + 1e-9; }

bool keeps_every_value(const EstimatorSpec& spec) {
  return stated::Promise(spec).keeps_every_value();
}

namespace stated {

Promise::Promise(const EstimatorSpec& spec)
    : percentiles_(spec.percentiles),
      errors_(spec.stated.errors),
      run_counts_(spec.stated.run_counts),
      window_(spec.stated.window),
      wide_counts_(has_wide_counts(spec.stated)),
      max_runs_(wide_counts_ ? 1 << 22 : (1 << 14) - 1) {
  QUORRA_CHECK(!percentiles_.empty() && errors_.size() == percentiles_.size());
  QUORRA_CHECK(!run_counts_.empty() && run_counts_[0] > 0 && std::ranges::is_sorted(run_counts_));
  const double draws = (kStretches + 1.0) * run_counts_.size() * run_counts_.size();
  const double risk = kRiskPerSeries / (2 * percentiles_.size() * draws);
  for (uint32_t runs = 0; runs < run_counts_.back();) {
    const uint32_t next = *std::ranges::upper_bound(run_counts_, runs);
    runs = std::min(next, runs + (next + kStretches - 1) / kStretches);
    Stretch& stretch = stretches_.emplace_back(Stretch{runs});
    for (const uint32_t count : run_counts_) {
      if (count < runs) continue;
      std::ranges::copy(draw_corridors(runs, count, risk), std::back_inserter(stretch.corridors));
    }
  }
  // Beyond the declared counts nothing is promised. Corridors then only say where markers help.
  for (uint32_t runs = run_counts_.back(); runs <= max_runs();) {
    runs += runs / 16 + 1;
    stretches_.push_back({runs, draw_corridors(runs, 2 * runs, 1e-3)});
    for (Corridor& corridor : stretches_.back().corridors) {
      const float unreachable = 2 * runs;
      corridor.weight *= unreachable / (corridor.limit + 1);
      corridor.limit = unreachable;
    }
  }
  slots_ = (spec.stated.slots > 0 ? spec.stated.slots : slots_needed()) + spec.thresholds.size();
  QUORRA_CHECK(slots_ >= 3);
  warm_up_ = 2 * slots_ < run_counts_.back() ? 2 * slots_ : run_counts_.back() + 1;
}

std::vector<Corridor> Promise::draw_corridors(uint32_t runs, uint32_t count, double risk) const {
  const uint32_t launched =
      window_ == 0 ? count : std::min<uint64_t>(count, uint64_t{runs} + window_);
  std::vector<Corridor> corridors;
  for (size_t i = 0; i < percentiles_.size(); ++i) {
    const uint32_t target = target_rank(percentiles_[i], count);
    const uint32_t ranks = allowed_ranks(errors_[i], count);
    // A marker with this many values on one side has passed the `place`-th from that end.
    const auto enough = [&](uint32_t place) {
      return std::min(place, most_drawn(count, place, launched, risk) + 1);
    };
    const double level = double(target) / count, flat = double(ranks) * runs / count;
    const double under = enough(target), over = enough(count + 1 - target);
    const double central = 2 * std::sqrt(level * (1 - level));
    corridors.push_back(
        {.under = float(under),
         .over = float(over),
         .limit = float(2 * ranks),
         .per_under = float(1 / std::max(under - level * runs + flat, 1.0)),
         .per_over = float(1 / std::max(over - (1 - level) * runs + flat, 1.0)),
         .weight = float(tuning::kTailWeight + (1 - tuning::kTailWeight) * central)});
  }
  return corridors;
}

// A gap that holds a share s of the values grows by s in each run. So m gaps keep a corridor within
// its limit if m is the sum, over the runs, of its share over its limit. Where corridors overlap,
// the tightest decides. The factors are fitted: journal/stated-error.md.
uint32_t Promise::slots_needed() const {
  double gaps = 0;
  for (uint32_t start = 0; const auto& [end, corridors] : stretches_) {
    if (start == run_counts_.back()) break;
    std::vector<float> edges = {0};
    for (const Corridor& corridor : corridors) {
      edges.push_back(std::max(end - corridor.over, 0.f));
      edges.push_back(std::min<float>(corridor.under, end));
    }
    std::ranges::sort(edges);
    for (size_t i = 1; i < edges.size(); ++i) {
      const float middle = (edges[i - 1] + edges[i]) / 2;
      float tightest = INFINITY;
      for (const Corridor& corridor : corridors) {
        if (corridor.holds(middle, end - middle)) tightest = std::min(tightest, corridor.limit);
      }
      gaps += (edges[i] - edges[i - 1]) / (tightest + 1.0) * (end - start) / end;
    }
    start = end;
  }
  return std::ceil(std::max(1.28 * gaps, 8 + 0.96 * gaps));
}

size_t Promise::bytes_per_series(size_t value_bytes) const {
  if (keeps_every_value()) return (run_counts_.back() + 2) * value_bytes;
  return slots_ * (value_bytes + (wide_counts_ ? 8 : 4)) + (wide_counts_ ? 4 : 2);
}

uint32_t Promise::next_round(uint32_t step, uint32_t runs) const {
  // Steps take turns, so that no epoch pays for every slab's round. Even the shortest rounds wait
  // until all have had theirs, or the first runs after the warm-up would be the dearest by far.
  const auto length = [turns = slots_ * 3 / 4](uint32_t from) {
    return std::min(std::max(from / tuning::kRunsPerRoundRun, turns), tuning::kLongestRound);
  };
  const uint32_t phase = step * 7 % kPhases;
  uint32_t round = warm_up_ - (keeps_every_value() ? 0 : slots_ * phase / 20);
  while (round <= runs && length(round) < tuning::kLongestRound) round += length(round);
  if (round <= runs) round += ((runs - round) / length(round) + 1) * length(round);
  // A study that is over should leave no escapes waiting.
  const auto end = std::ranges::upper_bound(run_counts_, std::max(runs, warm_up_));
  return end != run_counts_.end() ? std::min(round, *end) : round;
}

uint32_t Promise::moves(uint32_t runs) const {
  // Late moves have little left to gain, and would trade away markers beside the answers.
  if (runs > tuning::kLastMove * run_counts_.back() && runs <= run_counts_.back()) return 0;
  return std::max<uint32_t>(1, slots_ / tuning::kSlotsPerMove);
}

float Promise::most_pressure(uint32_t runs) const {
  const float x = std::min(1.f, float(runs) / run_counts_.back());
  return tuning::kMostPressure + tuning::kMostRise * x + tuning::kMostLate * x * x * x;
}

std::span<const Corridor> Promise::corridors(uint32_t runs) const {
  return std::ranges::upper_bound(stretches_, runs, {}, &Stretch::end)->corridors;
}

std::vector<Corridor> Promise::widest_corridors(uint32_t runs, uint32_t until) const {
  if (runs >= run_counts_.back()) return {};
  auto stretch = std::ranges::upper_bound(stretches_, runs, {}, &Stretch::end);
  std::vector<Corridor> widest = stretch->corridors;
  while (stretch->end < std::min(until, run_counts_.back())) {
    // Corridors leave the list from its front, as their run counts are reached.
    const std::vector<Corridor>& later = (++stretch)->corridors;
    for (size_t i = 0; i < later.size(); ++i) {
      Corridor& corridor = widest[widest.size() - later.size() + i];
      corridor.under = std::max(corridor.under, later[i].under);
      corridor.over = std::max(corridor.over, later[i].over);
    }
  }
  return widest;
}

std::vector<Promise::Target> Promise::targets(uint32_t runs) const {
  const auto next = std::ranges::lower_bound(run_counts_, runs);
  std::vector<Target> targets;
  for (size_t i = 0; i < percentiles_.size(); ++i) {
    targets.push_back({float(target_rank(percentiles_[i], runs)),
                       float(allowed_ranks(errors_[i], runs)),
                       float(allowed_ranks(errors_[i], next == run_counts_.end() ? runs : *next))});
  }
  return targets;
}

}  // namespace stated
}  // namespace quorra::estimator
