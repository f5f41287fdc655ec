#pragma once

#include "launcher/scheduler.h"
#include "study/layout.h"

namespace quorra::launcher {

// Spreads starts out, because runs that start together finish together, and then wait for each
// other's commits (journal/pacing.md). A token bucket: it lets through at once as many runs as can
// be committed in two seconds, which in a small study is all of them.
class Pacer {
 public:
  // `expected_capacity` stands in until the servers have measured theirs. Both are runs a second.
  explicit Pacer(double expected_capacity) : expected_(expected_capacity) {}

  // How many runs may start now. `measured_capacity` is 0 if unknown.
  size_t allowance(LauncherClock::time_point now, double measured_capacity);
  void spend(size_t starts) {
    spent_ += starts;
    started_ += starts;
  }

 private:
  double expected_;
  double spent_ = 0;
  size_t started_ = 0;
  LauncherClock::time_point refilled_;
};

// A cautious guess at the runs a second that a study's servers can commit. `threads` are each
// rank's, or 0 if the study file leaves that to the machines.
double expected_commit_capacity(const study::Layout& layout, unsigned threads);

}  // namespace quorra::launcher
