#pragma once

#include <vector>

#include "launcher/run_book.h"

namespace quorra::launcher {

// Tells a solver that fails on every run from one that fails on some (journal/stopping-early.md).
//
// Failures tend to end sooner than successes, so the order in which runs end proves nothing. The
// order in which they start is random. The evidence is therefore a streak in that order, longer
// than the study's own failure rate could explain.
class FailureStreak {
 public:
  // For a run that has not failed before.
  void started(RunId run);
  void update(const RunBook& book);

  // Empty, or a streak of runs that have all been failing. No other run should start until one of
  // these succeeds, or any later one does.
  const std::vector<RunId>& failing_runs() const { return failing_runs_; }
  // Whether there is such a streak, and all its runs have used up their attempts.
  bool is_exhausted(const RunBook& book) const;
  // The runs that were started after the last one that has succeeded.
  const std::vector<RunId>& since_last_success() const { return since_last_success_; }

 private:
  size_t significant_length(const RunBook& book) const;

  std::vector<RunId> since_last_success_;
  std::vector<RunId> failing_runs_;
};

}  // namespace quorra::launcher
