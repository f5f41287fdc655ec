// The work of `quorra run`, and of a stand-in for it, once the servers are ready.
#pragma once

#include "cli/operate/supervisors.h"
#include "cli/start/held_lease.h"
#include "launcher/ending.h"

namespace quorra::cli {

struct Launching {
  cluster::Roster& roster;
  Supervisors& supervisors;  // which refresh that roster
  const cluster::HostConfig& host_config;
  HeldLease& lease;
  // Before anything is written about an ending. It may throw, to leave the study to another host.
  std::function<void(const launcher::Ending&)> judge = [](const launcher::Ending&) {};
};

// Keeps a launcher running until the study ends, writes the maps, and returns the exit code. Throws
// UserError; or Superseded, having stopped its launcher.
int launch_to_the_end(const Launching& launching);

// Says so, and returns the exit code.
int say_interrupted();

}  // namespace quorra::cli
