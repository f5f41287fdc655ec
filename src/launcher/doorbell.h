#pragma once

#include <vector>

#include "launcher/scheduler.h"
#include "platform/os/address.h"
#include "platform/os/child_bell.h"

namespace quorra::launcher {

// What wakes the launcher between its steps: a solver's notice, or the end of a child process.
// It handles SIGCHLD, so a process may have only one at a time.
class Doorbell {
 public:
  // Listens at a free port of `listen`, which solvers reach as `host`. If it cannot, or if `host`
  // is empty, only children ring. It takes over the `earlier` target if it can, so that it hears
  // the jobs of the last launcher.
  Doorbell(const std::string& host, const std::string& listen, const std::string& earlier);

  // For study::kNotifyVariable; or empty.
  const std::string& target() const { return target_; }
  std::vector<study::FinishNotice> wait(LauncherClock::duration longest);

 private:
  std::vector<study::FinishNotice> receive();

  ChildBell child_ended_;
  Descriptor socket_;
  std::string key_;
  std::string target_;
};

}  // namespace quorra::launcher
