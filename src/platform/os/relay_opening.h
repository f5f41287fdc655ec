// How a caller asks a relay for a server. Numbers are little-endian.
//
// 1. The two shake hands as on a link (link_opening.h), with "relay" for the listener's address.
//    So only a holder of the study's secret gets further, whatever address it has dialled.
// 2. The caller names a server, as host:port. The relay answers with nothing once that server's
//    machine has taken the call, or else with the reason. Each text follows its size, in two bytes.
//    To an empty name it answers with that of its own host, and closes.
// 3. The relay then passes bytes both ways. The caller opens a link with the server as if it had
//    dialled it, so the relay learns none of its keys. Whoever alters step 2 can only make that
//    fail.
#pragma once

#include "platform/os/short_talk.h"

namespace quorra::inline platform {

// Steps 1 and 2 are a ShortTalk with this listener, which no node's address can be.
constexpr char kRelaysName[] = "relay";

}  // namespace quorra::inline platform
