#pragma once

#include <string>

#include "cluster/roster/roster.h"

namespace quorra {

bool is_loopback(const std::string& host);

// Fills in what the user left empty, from what this machine used last time. A new study listens on
// loopback. The host "auto" is a name or address of this machine that others can reach. Throws
// UserError.
Site complete_site(const StudyRoster& roster, Site site);

// The same, for a site that must be this machine.
Site local_site(const StudyRoster& roster, Site site);

}  // namespace quorra
