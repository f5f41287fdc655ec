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

}  // namespace

ChildBell::ChildBell() : event_(::eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)) {
  QUORRA_CHECK(bell.exchange(event_.get()) == -1);
  std::signal(SIGCHLD, ring);
}

ChildBell::~ChildBell() {
  std::signal(SIGCHLD, SIG_DFL);
  bell = -1;
}

void ChildBell::hush() const {
  eventfd_t rings = 0;
  ::eventfd_read(event_.get(), &rings);
}

}  // namespace quorra::inline platform
