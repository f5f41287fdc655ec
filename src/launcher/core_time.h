#pragma once

#include <optional>
#include <string>

#include "launcher/scheduler.h"

namespace quorra::launcher {

// Adds up what the solvers' cores were used for, in the seconds of one run's cores.
struct CoreTime {
  using Duration = LauncherClock::duration;

  // A counted run's notice, and how long after its job's start that came.
  struct Finish {
    study::FinishNotice notice;
    Duration after;
    bool attaches_late = false;  // as `quorra feed` does, once the solver has computed a step
  };

  // There were cores for this many runs, whether or not they were used.
  void pass(Duration span, size_t slots);
  // `held` is how long the job kept its cores from any other.
  void add_counted(Duration held, const std::optional<Finish>& finish);
  void add_lost(Duration held);
  CoreTime& operator+=(const CoreTime& other);

  // A sentence for the report; or empty, if no solver has sent a notice.
  std::string describe() const;

  double total_s = 0;
  double computing_s = 0;
  double starting_s = 0;
  double in_calls_s = 0;
  double finishing_s = 0;
  double lost_s = 0;
  double unreported_s = 0;
};

}  // namespace quorra::launcher
