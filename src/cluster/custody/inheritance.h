// Who stands in for dead ranks during a drain, and whether with their data. These say on standard
// output what they do. `up` has the hosts that answer.
#pragma once

#include "cluster/roster/roster.h"

namespace quorra::cluster {

// One that the leader waits for.
struct MissingVote {
  NodeSpec rank;
  bool may_replace = false;
};

// The host that is to inherit, unless those that are leaving have drained it first. Only for the
// command whose turn it is.
std::optional<HostConfig> claim_inheritance(Roster& roster, const std::vector<NodeSpec>& leaving,
                                            const std::set<std::string>& up);

// The heir borrows those ranks whose data it finds. Others, if they are leaving, start there empty.
void supply_votes(Roster& roster, std::vector<MissingVote> missing, const HostConfig& heir,
                  const std::vector<NodeSpec>& leaving, const std::set<std::string>& up);

}  // namespace quorra::cluster
