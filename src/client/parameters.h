#pragma once

#include <string>

#include "client/attach_config.h"

namespace quorra::client {

// As wire::Parameters has them. It asks the leader, by the way that a run's values go, unless the
// run is a replay. Throws Failure or UserError.
std::string fetch_parameters(const quorra_options& options);

}  // namespace quorra::client
