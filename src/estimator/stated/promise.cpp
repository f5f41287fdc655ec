#include "estimator/stated/promise.h"

#include <algorithm>
#include <cmath>

#include "estimator/accuracy.h"
#include "estimator/packed/tuning.h"
#include "estimator/stated/tuning.h"

namespace quorra::estimator {
namespace {

constexpr uint32_t kPhases = 16;

// Far enough down that no product of it with a count is rounded up past the true one.
float rounded_down(double ratio) {
  return float(std::min<double>(ratio, stated::Claim::kAnyRanks) * (1 - 1e-6));
}

// If each is one value, with its whole key.
size_t bytes_of_markers(uint32_t markers, size_t value_bytes) {
  return markers * (value_bytes + 1.35) + 12;
}

}  // namespace

double default_share(double percentile) {
  const double tail = std::min(percentile, 100 - percentile);
  if (tail <= 1) return tail / 5;
  return tail <= 5 ? 0.2 + 0.3 * (tail - 1) / 4 : 0.5 + 0.5 * (tail - 5) / 45;
}

void state_error(EstimatorSpec& spec, double points) {
  spec.kind = EstimatorKind::kStated;
  spec.stated = {.run_counts = {spec.planned_runs}};
  for (const double percentile : spec.percentiles)
    spec.stated.errors.push_back(points * default_share(percentile));
  spec.schedule = fresh_schedule(spec);
}

// With many markers, many values escape early on, and longer blocks of them would outgrow the plan
// (journal/faster-default-and-error.md).
BlockSchedule fresh_schedule(const EstimatorSpec& spec) {
  constexpr uint32_t kFewSlots = 60;
  if (stated::Promise(spec).slots() > kFewSlots) return {};
  return {.runs_per_pass = 160, .most_escapes = 16};
}

uint32_t allowed_ranks(double points, uint32_t runs) { return points * runs / 100 + 1e-9; }

bool keeps_every_value(const EstimatorSpec& spec) {
  return stated::Promise(spec).keeps_every_value();
}

namespace stated {
namespace {

// The most gaps that the ranks would fill on the way, if each were at its limit, and more since few
// are.
uint32_t slots_needed(std::span<const Claim> claims, uint32_t last) {
  double most = 0;
  for (uint32_t runs = last; runs > 0; runs /= 2) {
    double gaps = 0;
    for (uint32_t under = 0, ranks; under < runs; under += ranks) {
      ranks = std::min(under, runs - under) / 32 + 1;
      const float middle = float(under) + float(ranks) / 2;
      gaps += ranks / (2.0 * ranks_allowed(claims, middle, float(runs) - middle, float(runs)) + 1);
    }
    most = std::max(most, gaps);
  }
  return std::ceil(tuning::kSpareSlots + tuning::kSlotsPerFullGap * most);
}

}  // namespace

Promise::Promise(const EstimatorSpec& spec)
    : percentiles_(spec.percentiles),
      errors_(spec.stated.errors),
      run_counts_(spec.stated.run_counts),
      wide_counts_(stated::has_wide_counts(spec.stated)),
      chooses_slots_(spec.stated.slots == 0),
      thresholds_(spec.thresholds.size()),
      max_runs_(wide_counts_ ? 1 << 22 : (1 << 14) - 1) {
  QUORRA_CHECK(!percentiles_.empty() && errors_.size() == percentiles_.size());
  QUORRA_CHECK(!run_counts_.empty() && run_counts_[0] > 0 && std::ranges::is_sorted(run_counts_));
  for (size_t i = 0; i < percentiles_.size(); ++i) {
    // As in target_rank(). A side that has no share is never asked about.
    constexpr uint32_t kWhole = 100'000'000;
    const double level = double(target_rank(percentiles_[i], kWhole)) / kWhole;
    const double error = errors_[i] / 100;
    const uint32_t last_target = target_rank(percentiles_[i], max_runs_);
    claims_.push_back({.per_run = rounded_down(error),
                       .per_under = rounded_down(error / level),
                       .per_over = rounded_down(error / std::max(1 - level, 1.0 / kWhole)),
                       .under = float(last_target),
                       .over = float(max_runs_ + 1 - last_target),
                       .level = float(level)});
  }
  slots_ = thresholds_ +
           (chooses_slots_ ? slots_needed(claims_, run_counts_.back()) : spec.stated.slots);
  QUORRA_CHECK(slots_ >= 3);
  warm_up_ = 2 * slots_ < run_counts_.back() ? 2 * slots_ : run_counts_.back() + 1;
}

uint32_t Promise::slots_after(uint32_t runs) const {
  if (!chooses_slots_ || runs <= run_counts_.back()) return slots_;
  return std::max(slots_, thresholds_ + slots_needed(claims_, runs));
}

size_t Promise::slotted_bytes(size_t value_bytes) const {
  if (keeps_every_value()) return (run_counts_.back() + 2) * value_bytes;
  return std::min(slots_, most_markers(0)) * marker_bytes(value_bytes) + (wide_counts_ ? 4 : 2);
}

bool Promise::ends_of_claims_save_room() const {
  constexpr double kSlotsOfWarmUp = 40, kNegligible = 1.03;
  std::vector<Claim> endless = claims_;
  for (Claim& claim : endless) claim.under = claim.over = INFINITY;
  return std::ranges::any_of(std::array{run_counts_.back(), max_runs_}, [&](uint32_t runs) {
    return slots_needed(endless, runs) >
           std::max(kSlotsOfWarmUp, kNegligible * slots_needed(claims_, runs));
  });
}

// These three are fitted to measurements (journal/stated-error-plan.md), and size_test.cpp holds
// them true.
double Promise::log_bytes(size_t value_bytes, uint32_t runs) const {
  constexpr uint32_t kSlotsOfShortCodes = 90;
  const uint32_t slots = slots_after(runs);
  const double escapes = packed::tuning::kLongestWarmUp + 2.5 * slots + 0.02 * runs;
  return std::min<double>(escapes, runs) * double(value_bytes) +
         (slots > kSlotsOfShortCodes ? 2.1 : 1.1) * runs;
}

size_t Promise::peak_bytes(size_t value_bytes, uint32_t runs) const {
  const double value = value_bytes, all = bytes_of_markers(most_markers(runs), value_bytes);
  if (keeps_every_value() && runs < warm_up_) return all;
  const double warm_up =
      chooses_slots_ ? packed::tuning::kLongestWarmUp * (value + 0.6) + (wide_counts_ ? 40 : 0) : 0;
  const double markers = 17 * value + slots_after(runs) * (1.3 + 0.72 * value);
  const double at_first = keeps_every_value() ? bytes_of_markers(most_markers(0), value_bytes) : 0;
  return std::min(all, std::max({warm_up, markers, at_first}));
}

size_t Promise::retry_bytes(size_t value_bytes, uint32_t runs) const {
  const size_t peak = peak_bytes(value_bytes, runs);
  return std::min(peak * 5 / 2, bytes_of_markers(most_markers(runs), value_bytes) - peak);
}

uint32_t Promise::longest_round() const {
  return std::min(tuning::kLongestRoundPerSlot * slots_, tuning::kLongestRound);
}

uint32_t Promise::next_round(uint32_t step, uint32_t runs) const {
  // Steps take turns, so that no epoch pays for every slab's round. Even the shortest rounds wait
  // until all have had theirs, or the first runs after the warm-up would be the dearest by far.
  const uint32_t longest = longest_round();
  const auto length = [longest, turns = slots_ * 3 / 4](uint32_t from) {
    return std::min(std::max(from / tuning::kRunsPerRoundRun, turns), longest);
  };
  const uint32_t phase = step * 7 % kPhases;
  uint32_t round = warm_up_ - (keeps_every_value() ? 0 : slots_ * phase / 20);
  while (round <= runs && length(round) < longest) round += length(round);
  if (round <= runs) round += ((runs - round) / length(round) + 1) * length(round);
  // A study that is over should leave no escapes waiting.
  const auto end = std::ranges::upper_bound(run_counts_, std::max(runs, warm_up_));
  return end != run_counts_.end() ? std::min(round, *end) : round;
}

std::vector<Promise::Target> Promise::targets(uint32_t runs) const {
  std::vector<Target> targets;
  for (size_t i = 0; i < percentiles_.size(); ++i) {
    targets.push_back(
        {float(target_rank(percentiles_[i], runs)), float(allowed_ranks(errors_[i], runs))});
  }
  return targets;
}

}  // namespace stated
}  // namespace quorra::estimator
