#include "rank/read_queue.h"

#include <gtest/gtest.h>

namespace quorra::rank {
namespace {

TEST(ReadQueue, QuickReadsNeverWaitAndSlowOnesTakeTurnsUnlessTheyAreGivenUp) {
  std::string started;
  ReadQueue<char> queue(2, [&](char job) { return job != 'X' && (started += job, true); });
  for (const char job : std::string_view("VWXYZab")) queue.add(job, job >= 'a');
  EXPECT_EQ(started, "VWab");
  queue.end(true);
  EXPECT_EQ(started, "VWab");
  queue.end(false);
  queue.add('c', true);
  EXPECT_EQ(started, "VWabYc");
  queue.end(false), queue.end(false);
  queue.add('A', false), queue.add('B', false);
  EXPECT_EQ(started, "VWabYcZA");
}

}  // namespace
}  // namespace quorra::rank
