#include "coordinator/commit/run_times.h"

#include <algorithm>
#include <vector>

namespace quorra::coordinator {
namespace {

constexpr size_t kFewestPeers = 5;
constexpr size_t kMostPeers = 101;
// The spillway's run times vary by 30%, so hardly one in 4,000 takes this many times the median.
constexpr double kRemarkable = 3;
constexpr Duration kWorthMentioning = 5s;

}  // namespace

void RunTimes::add(Duration taken) {
  recent_.push_back(taken);
  if (recent_.size() > kMostPeers) recent_.pop_front();
  std::vector<Duration> times(recent_.begin(), recent_.end());
  const auto middle = times.begin() + std::ssize(times) / 2;
  std::ranges::nth_element(times, middle);
  median_ = std::max<Duration>(*middle, 1ms);
}

std::optional<double> RunTimes::slowness(Duration age) const {
  if (recent_.size() < kFewestPeers || age < kWorthMentioning) return std::nullopt;
  const double times = seconds(age) / seconds(median_);
  return times > kRemarkable ? std::optional(times) : std::nullopt;
}

}  // namespace quorra::coordinator
