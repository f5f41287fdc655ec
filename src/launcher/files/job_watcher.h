// The process that stands around a job's command, on the job's own machine. It sees what the
// solver's library comes too late for: the use of dead ends, and a signal to stop. See
// journal/job-watcher.md.
#pragma once

#include <array>
#include <string>

namespace quorra::launcher {

// Set for a job that has a watcher only on its first node: how many it has, or nothing if Slurm
// says.
constexpr char kNodesVariable[] = "QUORRA_JOB_NODES";

// Set for a job that ends when its watcher does, whatever else is still running in it.
constexpr char kQueuedVariable[] = "QUORRA_JOB_QUEUED";

// What runs.environment gives these is meant for the solver, and could keep the watcher from
// loading. So it comes under another name, and the watcher puts it back.
inline constexpr std::array kLoaderVariables = {"LD_LIBRARY_PATH", "LD_PRELOAD"};
inline std::string for_the_solver(const std::string& variable) {
  return "QUORRA_SOLVER_" + variable;
}

// Call it in the work directory, before any other thread or change to the process. The command
// inherits everything, and gets each signal once. The watcher ends as the command does.
int watch_job(char** command);

}  // namespace quorra::launcher
