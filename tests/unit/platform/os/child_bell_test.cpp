#include "platform/os/child_bell.h"

#include <gtest/gtest.h>
#include <poll.h>
#include <unistd.h>

#include <csignal>

#include "platform/os/descriptor.h"

namespace quorra::inline platform {
namespace {

bool has_rung(const ChildBell& bell) {
  pollfd wanted = {bell.descriptor(), POLLIN, 0};
  return ::poll(&wanted, 1, 0) == 1;
}

// A handler on another thread may still be about to write to it.
TEST(ChildBell, NoFileIsEverGivenItsDescriptor) {
  const int number = ChildBell().descriptor();
  EXPECT_NE(Descriptor(::dup(STDERR_FILENO)).get(), number);
}

TEST(ChildBell, ANewOneIsSilentThoughTheLastWasNotHushed) {
  for (int turn = 0; turn < 2; ++turn) {
    const ChildBell bell;
    EXPECT_FALSE(has_rung(bell));
    std::raise(SIGCHLD);
    EXPECT_TRUE(has_rung(bell));
  }
}

}  // namespace
}  // namespace quorra::inline platform
