// How `quorra drain` gets the study to do without some nodes, and what it then waits for.
#pragma once

#include <chrono>
#include <set>
#include <string>
#include <vector>

#include "cluster/custody/inheritance.h"

namespace quorra::cli {

// Each of these calls the other hosts as it waits, so `roster` may change.

// Who has decided that a silent host is gone for good.
enum class Decided : uint8_t { kByAPerson, kByItsSilence };

// For when the study cannot even record that `leaving` are to go, because it needs dead ranks'
// votes. Those whose data is in reach are borrowed by one of the hosts that are `up`. Otherwise
// those that are leaving start there empty, as with `quorra server --replace`, if the leader says
// that this would help.
void stand_in_for_the_dead(const study::StudyDirectory& directory, cluster::Roster& roster,
                           const std::vector<cluster::NodeSpec>& leaving,
                           const std::set<std::string>& up, Decided decided);

// Waits until none of the coordinators and etcd members among `nodes` answers, except those that
// the roster still wants. Returns the names of any that still do. On `hosts_up`, one that says
// nothing is only slow to stop, so it must hang up.
std::vector<std::string> await_departure(const study::StudyDirectory& directory,
                                         cluster::Roster& roster,
                                         const std::vector<cluster::NodeSpec>& nodes,
                                         const std::set<std::string>& hosts_up,
                                         std::chrono::seconds timeout);

// Waits until a coordinator that the roster wants leads, has proved it to etcd and the ranks, and
// has found every shard. It serves once most ranks have called, which may be too few for that.
// Returns what the study is still waiting for; or nothing, if it serves.
std::optional<std::string> await_service(const study::StudyDirectory& directory,
                                         cluster::Roster& roster, std::chrono::seconds timeout);

}  // namespace quorra::cli
