#pragma once

#include "api/client/api_client.h"
#include "cluster/roster/roster.h"

namespace quorra::cli {

// Words to follow "waiting for", if runs are meant to be launched and the lease has lapsed: who
// will take over, or else why nobody can, and the command. Otherwise empty.
std::string missing_launcher(api::ApiClient& api, const cluster::Roster& roster);

}  // namespace quorra::cli
