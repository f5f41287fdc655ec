#include "launcher/trial.h"

#include <algorithm>
#include <cmath>

namespace quorra::launcher {
namespace {

constexpr size_t kShortestStreak = 10;
// How likely a streak may be by chance. Each run of a long study could begin one.
constexpr double kChance = 1e-7;

}  // namespace

void Trial::started(RunId run) {
  if (std::ranges::find(unproven_, run) == unproven_.end()) unproven_.push_back(run);
}

void Trial::review(const RunBook& book) {
  const auto committed = [&](RunId run) { return book[run].committed; };
  unproven_.erase(unproven_.begin(),
                  std::find_if(unproven_.rbegin(), unproven_.rend(), committed).base());
  suspects_.clear();
  const size_t streak = telling_streak(book);
  if (unproven_.size() < streak) return;
  const auto failing = [&](RunId run) {
    return book[run].failed_attempts > book.most_failed_attempts_survived() || book.failed(run);
  };
  const auto end = unproven_.begin() + streak;
  if (std::all_of(unproven_.begin(), end, failing)) suspects_.assign(unproven_.begin(), end);
}

bool Trial::convicted(const RunBook& book) const {
  return !suspects_.empty() &&
         std::ranges::all_of(suspects_, [&](RunId run) { return book.failed(run); });
}

size_t Trial::telling_streak(const RunBook& book) const {
  if (book.committed_runs() == 0) return kShortestStreak;
  const auto unexplained =
      std::ranges::count_if(unproven_, [&](RunId run) { return book.failed(run); });
  const double failures = book.failed_runs() - unexplained;
  // A cautious rate: after a few lucky runs it is still far from zero.
  const double rate = (failures + 3) / (failures + book.committed_runs() + 4);
  return std::max(kShortestStreak, static_cast<size_t>(std::log(kChance) / std::log(rate)));
}

}  // namespace quorra::launcher
