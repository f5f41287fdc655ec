#include "launcher/failure_streak.h"

#include <algorithm>
#include <cmath>

namespace quorra::launcher {
namespace {

constexpr size_t kShortestStreak = 10;
// How likely a streak may be by chance. Each run of a long study could begin one.
constexpr double kChance = 1e-7;

}  // namespace

void FailureStreak::started(JobId id) {
  if (std::ranges::find(since_last_success_, id.run) != since_last_success_.end()) return;
  since_last_success_.push_back(id.run);
  if (id.attempt > 1) tried_before_.insert(id.run);
}

void FailureStreak::update(const RunBook& book) {
  const auto committed = [&](RunId run) { return book[run].committed; };
  since_last_success_.erase(
      since_last_success_.begin(),
      std::find_if(since_last_success_.rbegin(), since_last_success_.rend(), committed).base());
  std::erase_if(since_last_success_, [&](RunId run) { return book[run].cancelled; });
  std::erase_if(tried_before_, committed);
  failing_runs_.clear();
  const size_t streak = significant_length(book);
  std::vector<RunId> evidence;
  for (const RunId run : since_last_success_) {
    if (book.committed_runs() > 0 && tried_before_.contains(run)) continue;
    if (book[run].failed_attempts <= book.most_failed_attempts_survived() && !book.failed(run))
      return;
    evidence.push_back(run);
    if (evidence.size() == streak) return failing_runs_.swap(evidence);
  }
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
