// What keeps solvers from a study that is serving. Its leader cannot know, since they do not get
// that far. Each of these says what the study waits for, with the remedy; or is empty.
#pragma once

#include <string>

#include "cluster/roster/roster.h"

namespace quorra::cli {

std::string solvers_of_another_release(const cluster::Roster& roster);

// Tries the relays on the way to the coordinator called `leader`, which may take a second.
std::string missing_relay(const cluster::Roster& roster, const std::string& leader);

}  // namespace quorra::cli
