#include "client/own_process.h"

#include <gtest/gtest.h>
#include <sys/wait.h>

namespace quorra::client {
namespace {

TEST(OwnProcess, EvenAChildThatRanNoForkHandlersIsToldFromItsParent) {
  const OwnProcess parents;
  const pid_t child = _Fork();
  if (child == 0) {
    if (parents.has_current_memory()) _exit(1);
    const OwnProcess own;
    _exit(parents.has_current_memory() || !own.has_current_memory());
  }
  int status = 1;
  ASSERT_EQ(waitpid(child, &status, 0), child);
  EXPECT_EQ(status, 0);
  EXPECT_TRUE(parents.has_current_memory());
}

}  // namespace
}  // namespace quorra::client
