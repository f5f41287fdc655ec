#include "launcher/failure_streak.h"

#include <algorithm>
#include <cmath>

namespace quorra::launcher {
namespace {

constexpr size_t kShortestStreak = 10;
// How likely a streak may be by chance. Each run of a long study could begin one.
constexpr double kChance = 1e-7;

}  // namespace

void FailureStreak::started(RunId run) {
  if (std::ranges::find(since_last_success_, run) == since_last_success_.end())
    since_last_success_.push_back(run);
}

void FailureStreak::update(const RunBook& book) {
  const auto committed = [&](RunId run) { return book[run].committed; };
  since_last_success_.erase(
      since_last_success_.begin(),
      std::find_if(since_last_success_.rbegin(), since_last_success_.rend(), committed).base());
  failing_runs_.clear();
  const size_t streak = significant_length(book);
  if (since_last_success_.size() < streak) return;
  const auto failing = [&](RunId run) {
    return book[run].failed_attempts > book.most_failed_attempts_survived() || book.failed(run);
  };
  const auto end = since_last_success_.begin() + streak;
  if (std::all_of(since_last_success_.begin(), end, failing))
    failing_runs_.assign(since_last_success_.begin(), end);
}

bool FailureStreak::is_exhausted(const RunBook& book) const {
  return !failing_runs_.empty() &&
         std::ranges::all_of(failing_runs_, [&](RunId run) { return book.failed(run); });
}

size_t FailureStreak::significant_length(const RunBook& book) const {
  if (book.committed_runs() == 0) return kShortestStreak;
  const auto unexplained =
      std::ranges::count_if(since_last_success_, [&](RunId run) { return book.failed(run); });
  const double failures = book.failed_runs() - unexplained;
  // A cautious rate: after a few lucky runs it is still far from zero.
  const double rate = (failures + 3) / (failures + book.committed_runs() + 4);
  return std::max(kShortestStreak, static_cast<size_t>(std::log(kChance) / std::log(rate)));
}

}  // namespace quorra::launcher
