// Stops a study's servers. Everything here throws UserError.
#pragma once

#include <functional>
#include <set>
#include <string>

#include "cluster/roster/roster.h"

namespace quorra::cli {

// What becomes of the jobs that a launcher has started.
enum class Jobs : uint8_t { kEnded, kLeftAlone };

// Stops the whole study, and waits for that. Returns the hosts that may still be running.
// `on_heard` is told of those that were seen running, and so had the order.
std::set<std::string> bring_down(const study::StudyDirectory& directory, Jobs jobs = Jobs::kEnded,
                                 const std::function<void(const std::string& host)>& on_heard = {});
// False only if the host, wherever it is, is known to have stopped.
bool may_be_running(const study::StudyDirectory& directory, const std::string& host);
// Stops the nodes that run on this machine; those of one host, if it is named.
void stop_here(const study::StudyDirectory& directory, const std::string& host = {});
// Stops the launcher, and ends its jobs.
void stop_launching(const study::StudyDirectory& directory, const cluster::Roster& roster);

}  // namespace quorra::cli
