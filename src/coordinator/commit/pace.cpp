#include "coordinator/commit/pace.h"

#include <algorithm>
#include <utility>
#include <vector>

namespace quorra::coordinator {
namespace {

constexpr double kMostSlowdown = 3;
constexpr Duration kLongestWait = 2s;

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

size_t Pace::most_runs() const {
  return size_t(std::clamp(seconds(kLongestWait) / std::max(seconds_per_run_, 1e-9), 1.0, 1e9));
}

}  // namespace quorra::coordinator
