#include "platform/os/local_socket.h"

#include <sys/socket.h>
#include <sys/un.h>
#include <unistd.h>

#include <cstddef>

namespace quorra::inline platform {
namespace {

Descriptor local_socket(decltype(::connect) call, std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size = 1 + name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  Descriptor socket(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!socket || call(socket.get(), reinterpret_cast<const sockaddr*>(&address),
                      offsetof(sockaddr_un, sun_path) + size) != 0)
    return Descriptor();
  return socket;
}

}  // namespace

Descriptor bind_local_socket(std::string_view name) { return local_socket(::bind, name); }

Descriptor call_local_socket(std::string_view name) {
  Descriptor socket = local_socket(::connect, name);
  return socket && peer_is_this_user(socket) ? std::move(socket) : Descriptor();
}

bool peer_is_this_user(const Descriptor& socket) {
  ucred peer{};
  socklen_t size = sizeof peer;
  return ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) == 0 &&
         peer.uid == ::geteuid();
}

}  // namespace quorra::inline platform
