#include <gmock/gmock.h>

#include "simulated/node.h"

namespace quorra::simulated {
namespace {

TEST(Deferred, AnUrgentRequestCutsARestShortAndTakesThePlaceOfTheCallThatWaited) {
  World world(1);
  Fabric fabric(world);
  Node node(fabric, "node");
  int calls = 0;
  Deferred deferred(node, [&] { ++calls; });
  deferred.request(10s);  // the first call has nothing to rest from
  world.run_for(1s);
  deferred.request(10s);
  world.run_for(1s);
  EXPECT_EQ(calls, 1);

  deferred.request();
  world.run_for(1s);
  EXPECT_EQ(calls, 2);
  world.run_for(20s);
  EXPECT_EQ(calls, 2);
}

}  // namespace
}  // namespace quorra::simulated
