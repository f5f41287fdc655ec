#include "rank/read_queue.h"

#include <gtest/gtest.h>

namespace quorra::rank {
namespace {

TEST(ReadQueue, QuickReadsGoFirstButCannotHoldUpSlowOnesForEver) {
  ReadQueue<char> queue;
  for (const char job : std::string_view("XYZabcdefghij")) queue.push(job, job >= 'a');
  std::string order;
  while (order.size() < 13) order += queue.pop();
  EXPECT_EQ(order, "abcdefghXijYZ");
}

}  // namespace
}  // namespace quorra::rank
