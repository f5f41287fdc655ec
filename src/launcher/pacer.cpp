#include "launcher/pacer.h"

#include <algorithm>

#include "platform/env/loop.h"
#include "study/field_costs.h"

namespace quorra::launcher {
namespace {

constexpr double kBurstSeconds = 2;
constexpr unsigned kUsualCores = 4;  // beyond these, the rank's disk or its link is the limit
// A study's first runs bring the most new extremes, and cost far more to fold than later ones.
constexpr size_t kCostlyRuns = 64;
// The servers time only their quickest recent commit. That leaves out receiving and classifying the
// values beforehand, and settling and checkpoints afterwards, which together take longer.
constexpr double kSustainedShare = 1.0 / 3;

}  // namespace

size_t Pacer::allowance(LauncherClock::time_point now, double measured_capacity) {
  const double guess = started_ < kCostlyRuns ? expected_ / 2 : expected_;
  const double rate = measured_capacity > 0 ? std::clamp(guess, kSustainedShare * measured_capacity,
                                                         measured_capacity)
                                            : guess;
  spent_ = std::max(0.0, spent_ - rate * seconds(now - refilled_));
  refilled_ = now;
  // A small study's commits are all fixed cost, so its measured rate understates a burst's.
  const double burst = std::max(1.0, kBurstSeconds * std::max(rate, expected_));
  return static_cast<size_t>(std::max(0.0, burst - spent_));
}

double expected_commit_capacity(const study::Layout& layout, unsigned threads) {
  double cpu_seconds_per_run = 0;
  for (const study::Field& field : layout.fields) {
    cpu_seconds_per_run += study::costs_of(layout, field)->cpu_seconds_per_value() *
                           double(layout.places[field.place].cells) * field.steps;
  }
  const unsigned cores = threads == 0 ? kUsualCores : std::min(threads, kUsualCores);
  return cores * std::min(layout.home_ranks, layout.shards()) / cpu_seconds_per_run;
}

}  // namespace quorra::launcher
