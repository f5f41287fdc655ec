#include "coordinator/commit/pace.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace quorra::coordinator {
namespace {

constexpr double kMostSlowdown = 3;
constexpr Duration kLongestWait = 2s;
constexpr Duration kLongestEpoch = 4s;
constexpr double kFewestRunsCutTo = 8;  // since the time may all have gone on syncs

// A run's share of the time that counting it takes. It is 1 when a log is halfway to overgrown,
// and next to nothing for a rank that keeps up.
double share_of_counting(double arrears) {
  return 2 * arrears * arrears / std::max(1 - arrears, 0.01);
}

}  // namespace

void Pace::step(Time now, std::span<const Rank> ranks) {
  const Duration elapsed = now - std::exchange(now_, now);
  std::vector<double> times;
  for (const Rank& rank : ranks) {
    if (rank.counting_time > 0) times.push_back(rank.counting_time);
  }
  std::ranges::sort(times);
  const double usual = times.empty() ? 0 : times[(times.size() - 1) / 2];
  seconds_per_run_ = 0;
  for (const Rank& rank : ranks) {
    const double wanted = share_of_counting(rank.log_arrears) * std::max(rank.counting_time, usual);
    seconds_per_run_ = std::max(seconds_per_run_, std::min(wanted, kMostSlowdown * usual));
  }
  owed_ = seconds_per_run_ > 0 ? std::max(owed_ - seconds(elapsed) / seconds_per_run_, 0.0) : 0;
}

// A short epoch shows only that so many would fit, and not that more would not.
void Pace::note_epoch(size_t runs, Duration took) {
  const double fit = double(runs) * seconds(kLongestEpoch) / seconds(took + 1ms);
  runs_in_time_ = std::max(fit, took > kLongestEpoch ? kFewestRunsCutTo : runs_in_time_);
}

size_t Pace::most_runs() const {
  return size_t(
      std::clamp(seconds(kLongestWait) / std::max(seconds_per_run_, 1e-9), 1.0, runs_in_time_));
}

}  // namespace quorra::coordinator
