// What `quorra drain` waits for, once the roster no longer wants some coordinators or etcd members.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "cluster/roster/roster.h"

namespace quorra::cli {

// Each of these calls the other hosts as it waits, so `roster` may change.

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
