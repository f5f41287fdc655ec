// How `quorra drain` gets the study to do without some nodes, and what it then waits for.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "cluster/roster/roster.h"

namespace quorra::cli {

// Each of these calls the other hosts as it waits, so `roster` may change.

// For when the study cannot even record that `leaving` are to go, because it needs some of them,
// and those are dead. Retires their coordinators and etcd members at once. Starts their ranks again
// on a host that is up, as `quorra server --replace` does, so that they can hand over their votes.
void stand_in_for_the_dead(const study::StudyDirectory& directory, cluster::Roster& roster,
                           const std::vector<cluster::NodeSpec>& leaving);

// Waits until none of the coordinators and etcd members among `nodes` answers, except those that
// the roster still wants. Returns the names of any that still do.
std::vector<std::string> await_departure(const study::StudyDirectory& directory,
                                         cluster::Roster& roster,
                                         const std::vector<cluster::NodeSpec>& nodes,
                                         std::chrono::seconds timeout);

// Waits until a coordinator that the roster wants leads, and has proved it to etcd and the ranks.
// Returns what the study is still waiting for; or nothing, if it serves.
std::optional<std::string> await_service(const study::StudyDirectory& directory,
                                         cluster::Roster& roster, std::chrono::seconds timeout);

}  // namespace quorra::cli
