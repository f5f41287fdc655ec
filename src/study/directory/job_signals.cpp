#include "study/directory/job_signals.h"

#include <fmt/core.h>
#include <poll.h>
#include <sys/socket.h>

#include <random>
#include <tuple>

#include "platform/os/local_socket.h"

namespace quorra::study {
namespace {

constexpr char kSocketVariable[] = "QUORRA_WATCHER_SOCKET";

}  // namespace

Descriptor listen_to_the_job() {
  std::random_device random;
  const std::string name = fmt::format("quorra-watcher-{:08x}{:08x}", random(), random());
  Descriptor socket = bind_local_socket(name);
  if (!socket || ::listen(socket.get(), SOMAXCONN) != 0)
    throw std::system_error(errno, std::generic_category(), "cannot listen to the job");
  ::setenv(kSocketVariable, name.c_str(), 1);
  return socket;
}

// On another of the job's machines, a stranger may have taken the name.
bool wait_for_watcher() {
  const char* const name = std::getenv(kSocketVariable);
  if (!name) return false;
  const Descriptor socket = call_local_socket(name);
  if (!socket) return false;
  pollfd answer = {socket.get(), POLLIN};
  while (::poll(&answer, 1, -1) < 0 && errno == EINTR) continue;
  char has_news = 1;  // if it has ended instead
  std::ignore = ::read(socket.get(), &has_news, 1);
  return has_news != 0;
}

}  // namespace quorra::study
