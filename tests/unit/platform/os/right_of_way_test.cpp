#include "platform/os/right_of_way.h"

#include <gtest/gtest.h>

#include <thread>

namespace quorra {
namespace {

TEST(RightOfWay, BulkWorkWaitsButGoesOnThoughTheUrgentWorkNeverEnds) {
  RightOfWay way(1h);
  way.give_way();
  std::this_thread::sleep_for(50ms);
  const Time began = Time::clock::now();
  way.set_urgent(true);
  way.give_way();
  EXPECT_GE(Time::clock::now() - began, 50ms);
}

}  // namespace
}  // namespace quorra
