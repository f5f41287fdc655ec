#pragma once

#include <vector>

#include "platform/env/network.h"
#include "platform/os/credentials.h"

namespace quorra::inline platform {

struct RelayFinding {
  Address address;
  std::string host;     // whose relay answered there; empty if none did
  std::string problem;  // why no solver on this machine could get through it; or empty
};

// Calls all these addresses at once, as a solver would on its way to `server`. It returns within a
// second, and at the first that gets through if `one_is_enough`.
std::vector<RelayFinding> survey_relays(const Credentials& credentials,
                                        const std::vector<Address>& addresses,
                                        const Address& server, bool one_is_enough);

}  // namespace quorra::inline platform
