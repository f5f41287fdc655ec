#include "launcher/pacer.h"

#include <algorithm>

#include "platform/env/loop.h"

namespace quorra::launcher {
namespace {

constexpr double kBurstSeconds = 2;
// About what one core of a rank takes in, with its share of the backups, in a study's first few
// hundred runs. Those are the ones that the guess paces.
constexpr double kValuesPerCoreSecond = 25e6;
constexpr double kStatedValuesPerCoreSecond = 10e6;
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
  const auto values_per_run = static_cast<double>(layout.run_values({0, layout.shards()}));
  const bool stated = layout.estimator.kind == estimator::EstimatorKind::kStated;
  const unsigned cores = threads == 0 ? kUsualCores : std::min(threads, kUsualCores);
  return (stated ? kStatedValuesPerCoreSecond : kValuesPerCoreSecond) * cores *
         std::min(layout.home_ranks, layout.shards()) / values_per_run;
}

}  // namespace quorra::launcher
