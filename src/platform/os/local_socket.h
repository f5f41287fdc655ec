// Unix stream sockets with abstract names. Only this machine can reach one, and a killed process
// leaves none behind. Any user can take a name or call it, so both sides must check the other.
#pragma once

#include <string_view>

#include "platform/os/descriptor.h"

namespace quorra::inline platform {

// A socket that never blocks and closes on exec, and has yet to listen. Or nothing (see errno).
Descriptor bind_local_socket(std::string_view name);
// Likewise, connected. Nothing unless a process of this user listens there.
Descriptor call_local_socket(std::string_view name);
bool peer_is_this_user(const Descriptor& socket);

}  // namespace quorra::inline platform
