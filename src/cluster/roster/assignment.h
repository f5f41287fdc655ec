// Changes to a roster's node specs. Everything here throws UserError.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "cluster/roster/roster.h"

namespace quorra::cluster {

// The nodes of this role that are neither leaving nor retired; only those on `host`, if it is
// given.
std::vector<NodeSpec> active(const Roster& roster, Role role, const std::string& host = {});

// Whether the host uses this very directory, and not one of its own that `quorra server` made.
bool uses_this_directory(const Roster& roster, const std::string& host);

// Gives the host a supervisor, if it has none, and applies the config to its present nodes.
void configure_host(Roster& roster, const HostConfig& host_config);
// Adds a node, and returns its name. Hosts that add nodes at the same time cannot agree on numbers,
// so a `joining` node's name has its host in it.
std::string add_node(Roster& roster, Role role, const HostConfig& host_config, bool joining);
// Moves a rank whose machine is gone to `host_config`, with its name and its vote but not its data.
void replace_rank(Roster& roster, const std::string& name, const HostConfig& host_config);
// Deals out over `host_configs` the nodes of other hosts that have stopped and are not `answering`,
// if their data can be seen from here. This is how a study moves to a new allocation.
void adopt_abandoned_nodes(Roster& roster, const std::vector<HostConfig>& host_configs,
                           const std::set<std::string>& answering);
// The one with the fewest nodes of this role.
const HostConfig& least_busy(const Roster& roster, Role role,
                             const std::vector<HostConfig>& host_configs);

}  // namespace quorra::cluster
