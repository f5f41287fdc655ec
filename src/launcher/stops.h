#pragma once

#include "launcher/run_book.h"
#include "study/study.h"

namespace quorra::launcher {

// A study with `runs.stop_at` begins with the first of those counts as its run count, and is
// extended to the next whenever its tolerances are not met. So the ledger holds all that has been
// decided, and any launcher, at any time, reaches the same verdict from the same epoch.
class Stops {
 public:
  // Both outlive it.
  Stops(const study::RunsSpec& runs, Servers& servers) : runs_(runs), servers_(servers) {}

  // For a study in which no run is waiting: whether it may yet have more. Once none is running
  // either, it extends the study or finds it good enough. Throws ApiError.
  bool may_go_on(RunBook& book);
  // Why the study could not be extended, if that is what may_go_on() has just found; or empty.
  const std::string& refusal() const { return refusal_; }

 private:
  const study::RunsSpec& runs_;
  Servers& servers_;
  ToleranceVerdict verdict_;  // the last
  std::string refusal_;
};

}  // namespace quorra::launcher
