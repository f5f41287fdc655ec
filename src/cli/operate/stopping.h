// Stops a study's servers. Everything here throws UserError.
#pragma once

#include <set>
#include <string>

#include "cluster/roster/roster.h"

namespace quorra::cli {

// What becomes of the jobs that a launcher has started.
enum class Jobs : uint8_t { kEnded, kLeftAlone };

// The hosts on which a stop is in doubt.
struct Unstopped {
  std::set<std::string> running;  // or so they may be
  // These have their own directories, and were not running. Their boot lines would start them, and
  // they may know of hosts that this one does not.
  std::set<std::string> untold;
};

// Stops the whole study, and waits for that. A command that ends gives the mode with which it
// `started` the servers, and then overrides no later start.
Unstopped bring_down(const study::StudyDirectory& directory, Jobs jobs = Jobs::kEnded,
                     const std::optional<cluster::ServerMode>& started = {});
// False only if the host, wherever it is, is known to have stopped.
bool may_be_running(const study::StudyDirectory& directory, const std::string& host);
// Stops the nodes that run on this machine; those of one host, if it is named.
void stop_here(const study::StudyDirectory& directory, const std::string& host = {});
// For a restore from the stop that has just been made. It throws nothing.
void note_long_runs(const study::StudyDirectory& directory);
// Stops the launcher, and ends its jobs.
void stop_launching(const study::StudyDirectory& directory, const cluster::Roster& roster);

}  // namespace quorra::cli
