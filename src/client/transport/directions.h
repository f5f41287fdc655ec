#pragma once

#include "protocol/wire/messages.h"

namespace quorra::client {

// Where the leader has last said that an attempt's values should go. Only a run's first MPI rank
// hears the leader, and it must pass this on to the other senders.
struct Directions {
  wire::Routes routes;
  wire::HandOff hand_off;
  QUORRA_FIELDS(routes, hand_off)
};

}  // namespace quorra::client
