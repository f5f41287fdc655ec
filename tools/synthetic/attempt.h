// One solver rank's part in one attempt at a synthetic run.
#pragma once

#include <quorra/quorra.h>

#include <functional>
#include <string>
#include <vector>

#include "synthetic/scenario.h"

namespace quorra::synthetic {

// One call into Quorra.
struct Call {
  double began = 0;  // in seconds since 1970
  double seconds = 0;
};

struct AttemptLog {
  uint32_t run = 0;
  int64_t attempt = 0;  // 0 if it was never admitted
  int64_t epoch = 0;
  quorra_status status = QUORRA_OK;
  bool poisoned = false;
  std::string error;
  double started = 0;  // when its last process began, if it has processes of its own
  Call attach;
  std::vector<Call> sends;
  Call finish;
  double solver_cpu_s = 0;  // spent outside Quorra's calls

  // Takes in another rank's log, keeping the slower of each call.
  void merge(const AttemptLog& other);
  // One line of JSON, in one write, so that processes can share the file.
  void append_to(int record);  // which counts as the solver's work
};

struct Rank {
  quorra_group group;
  // Collective. Called before each call into Quorra, so that the ranks' own imbalance is not timed.
  std::function<void()> barrier;
  // Whether a fault may strike the process. If not, every fault just abandons the attempt.
  bool owns_process = true;
};

// Collective. `options.run` must be set.
AttemptLog play_attempt(const Scenario& scenario, const quorra_options& options, const Rank& rank);

// $QUORRA_RUN, as the launcher set it. Ends the process if there is none.
uint32_t launched_run();

double wall_clock();
void sleep_until(double wall_time);

}  // namespace quorra::synthetic
