#include "platform/os/child_bell.h"

#include <sys/eventfd.h>

#include <atomic>
#include <cerrno>
#include <csignal>

#include "platform/base/errors.h"

namespace quorra::inline platform {
namespace {

std::atomic<int> bell = -1;

void ring(int /*signal*/) {
  const int interrupted_errno = errno;
  ::eventfd_write(bell, 1);
  errno = interrupted_errno;
}

// It is never closed. A handler that had begun on another thread would write to whichever file was
// given its number.
int lasting_event() {
  static const int event = ::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK);
  return event;
}

}  // namespace

ChildBell::ChildBell() : event_(lasting_event()) {
  QUORRA_CHECK(bell.exchange(event_) == -1);
  hush();
  std::signal(SIGCHLD, ring);
}

ChildBell::~ChildBell() {
  std::signal(SIGCHLD, SIG_DFL);
  bell = -1;
}

void ChildBell::hush() const {
  eventfd_t rings = 0;
  ::eventfd_read(event_, &rings);
}

}  // namespace quorra::inline platform
