#include "study/directory/job_signals.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <cstddef>
#include <random>
#include <tuple>

namespace quorra::study {
namespace {

constexpr char kSocketVariable[] = "QUORRA_WATCHER_SOCKET";

// An abstract one, which only this machine has, and which a killed watcher does not leave behind.
bool at_address(decltype(::connect) call, const Descriptor& socket, std::string_view name) {
  sockaddr_un address{.sun_family = AF_UNIX};
  const size_t size = 1 + name.copy(address.sun_path + 1, sizeof address.sun_path - 1);
  return call(socket.get(), reinterpret_cast<const sockaddr*>(&address),
              offsetof(sockaddr_un, sun_path) + size) == 0;
}

Descriptor new_socket() {
  return Descriptor(::socket(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
}

}  // namespace

Descriptor listen_to_the_job() {
  std::random_device random;
  const std::string name = fmt::format("quorra-watcher-{:08x}{:08x}", random(), random());
  Descriptor socket = new_socket();
  if (!socket || !at_address(::bind, socket, name) || ::listen(socket.get(), SOMAXCONN) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot listen to the job");
  ::setenv(kSocketVariable, name.c_str(), 1);
  return socket;
}

// On another of the job's machines, a stranger may have taken the name.
bool wait_for_watcher() {
  const char* const name = std::getenv(kSocketVariable);
  if (!name) return false;
  const Descriptor socket = new_socket();
  ucred peer{};
  socklen_t size = sizeof peer;
  if (!at_address(::connect, socket, name) ||
      ::getsockopt(socket.get(), SOL_SOCKET, SO_PEERCRED, &peer, &size) != 0 ||
      peer.uid != ::geteuid())
    return false;
  pollfd answer = {socket.get(), POLLIN};
  while (::poll(&answer, 1, -1) < 0 && errno == EINTR) continue;
  char has_news = 1;  // if it has ended instead
  std::ignore = ::read(socket.get(), &has_news, 1);
  return has_news != 0;
}

}  // namespace quorra::study
