// What `quorra drain` waits for, once the roster no longer wants some coordinators or etcd members.
#pragma once

#include <chrono>
#include <string>
#include <vector>

#include "cluster/roster/roster.h"

namespace quorra {

// Each of these calls the other hosts as it waits, so `roster` may change.

// Waits until none of the coordinators and etcd members among `nodes` answers, except those that
// are on duty. Returns the names of any that still do.
std::vector<std::string> await_departure(const StudyDirectory& directory, StudyRoster& roster,
                                         const std::vector<Duty>& nodes,
                                         std::chrono::seconds patience);

// Waits until a coordinator that is on duty leads, and has proved it to etcd and the ranks. Returns
// what the study is still waiting for; or nothing, if it serves.
std::optional<std::string> await_service(const StudyDirectory& directory, StudyRoster& roster,
                                         std::chrono::seconds patience);

}  // namespace quorra
