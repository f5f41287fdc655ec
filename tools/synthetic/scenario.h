// What the runs of a synthetic study send, how long they take, and how they go wrong.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "synthetic/ensemble.h"
#include "synthetic/partition.h"

namespace CLI {
class App;
}

namespace quorra::synthetic {

enum class Fault {
  kNone,
  kDie,     // the process is killed
  kHang,    // it lives, but sends nothing more
  kFreeze,  // it is stopped; if it is continued, it goes on as a zombie
};

// After the first step, half of them, or the last; or any of these, at random.
enum class FaultTime { kStart, kHalfway, kEnd, kAny };

struct Scenario {
  Ensemble ensemble{.columns = 0};
  std::vector<std::string> fields;  // empty: all of the study's
  Partition partition = Partition::kBlock;

  double seconds = 0;     // of computing, in the median run
  double tail_index = 0;  // of a Pareto factor on each run's time, which is at most 10; 0: none
  double finish_at = 0;   // last steps wait until this time on the wall clock

  // An attempt that is going to fail sends poison throughout, so that any trace of it would show.
  Fault fault = Fault::kNone;
  FaultTime fault_time = FaultTime::kHalfway;
  double fault_share = 1;            // of the attempts that the next two members allow
  uint32_t fault_attempts = 1;       // only a run's first so many
  std::vector<uint32_t> fault_runs;  // only these runs; empty: any

  // Parsing `app` fills in this object.
  void add_options(CLI::App& app);

  double seconds_of(uint32_t run) const;
  // The last step that this attempt sends before it fails, if it does.
  std::optional<uint32_t> fatal_step(uint32_t run, uint32_t attempt) const;
};

}  // namespace quorra::synthetic
