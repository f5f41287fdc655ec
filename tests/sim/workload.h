#pragma once

#include "sim/simulated_study.h"

namespace quorra::simulated {

// Stands in for the launcher and the viewers: keeps solvers going until the ledger has every run,
// and meanwhile reads random shards of new and old epochs from random holders.
class Workload {
 public:
  struct Options {
    uint32_t concurrency = 4;
    Duration step_time = 300ms;
    bool claims = true;  // or else solvers just attach, as when they are started elsewhere
    double unbuffered_share = 0;
  };

  Workload(SimulatedStudy& study, Options options);

  bool complete() const { return complete_; }
  std::vector<Solver*> running_solvers();

 private:
  void follow(const protocol::LedgerState& ledger);
  void launch(RunId run, uint32_t claim);
  void browse(const View& view);

  SimulatedStudy& study_;
  const Options options_;
  std::map<RunId, Solver*> latest_;
  std::vector<View> views_;
  bool complete_ = false;
  Ticker ticker_;
};

}  // namespace quorra::simulated
