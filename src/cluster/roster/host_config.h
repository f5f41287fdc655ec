#pragma once

#include <string>

#include "cluster/roster/roster.h"

namespace quorra::cluster {

bool is_loopback(const std::string& host);
bool is_this_machine(const std::string& host);

// Fills in what the user left empty, from what this machine used last time. A new study listens on
// loopback. The host "auto" is a name or address of this machine that others can reach. Throws
// UserError.
HostConfig complete_host_config(const Roster& roster, HostConfig host_config);

// The same, for a host that must be this machine.
HostConfig local_host_config(const Roster& roster, HostConfig host_config);

// This machine's name for others, if it has one, and would otherwise listen on loopback; or empty.
std::string host_in_place_of_loopback(const Roster& roster);

// Refuses what local_host_config() would, for a study that is yet to be created.
void check_first_host(HostConfig host_config);

}  // namespace quorra::cluster
