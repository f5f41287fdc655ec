#pragma once

#include <set>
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
  // For a run with no failure against it. Only a run's first attempt ever is a random choice: those
  // that `quorra retry` brings back come first, and are known to fail.
  void started(JobId id);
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
  std::set<RunId> tried_before_;  // those of them
  std::vector<RunId> failing_runs_;
};

}  // namespace quorra::launcher
