// A rank's folder has a *stamp*: the timeline in which the rank last started, and how often it has
// started or stopped. The roster has that count too. So a restored study can tell a folder that was
// put back with it from one that went on after the backup, whose longer ledger it would otherwise
// adopt.
#pragma once

#include "cluster/roster/roster.h"

namespace quorra::cli {

// Throws UserError if the folder holds a history that this timeline does not descend from.
void check_stamp(const cluster::Roster& roster, const cluster::NodeSpec& rank);

// For the process that has opened the folder. On a full disk the old stamp stays.
void renew_stamp(cluster::Roster& roster, const cluster::NodeSpec& rank);

}  // namespace quorra::cli
