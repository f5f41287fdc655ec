#include "client/outbox.h"

#include <gmock/gmock.h>

#include "simulated/node.h"

namespace quorra::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Slabs = std::vector<SlabIndex>;

struct HandingOver : testing::Test {
  void put(SlabIndex slab, size_t bytes = 100, bool urgent = false) {
    outbox.put({slab, Buffer::allocate(bytes)}, urgent);
  }

  std::vector<Slabs> delivered_within(Duration time) {
    world.run_for(time);
    return std::exchange(deliveries, {});
  }

  static constexpr Duration kAtOnce = Outbox::kLongestWait / 10;
  simulated::World world{1};
  simulated::Fabric fabric{world};
  simulated::Node solver{fabric, "solver"};
  std::vector<Slabs> deliveries;
  Outbox outbox{solver, [this](const std::vector<SlabValues>& slabs) {
                  Slabs& delivery = deliveries.emplace_back();
                  for (const SlabValues& each : slabs) delivery.push_back(each.slab);
                }};
};

TEST_F(HandingOver, ASlowSolversSlabsEachGoAtOnce) {
  for (SlabIndex slab = 0; slab < 3; ++slab) {
    put(slab);
    EXPECT_THAT(delivered_within(kAtOnce), ElementsAre(Slabs{slab}));
    EXPECT_THAT(delivered_within(2 * Outbox::kLongestWait), IsEmpty());
  }
}

TEST_F(HandingOver, AQuickSolversSlabsGoTogetherEvenIfNoMoreFollow) {
  put(0);
  delivered_within(kAtOnce);
  for (const SlabIndex slab : {1, 2}) {
    put(slab);
    EXPECT_THAT(delivered_within(kAtOnce), IsEmpty());
  }
  EXPECT_THAT(delivered_within(Outbox::kLongestWait), ElementsAre(Slabs{1, 2}));
}

TEST_F(HandingOver, EnoughBytesOrAnUrgentSlabEndTheWait) {
  put(0);
  delivered_within(kAtOnce);
  put(1);
  put(2, Outbox::kEnoughBytes);
  EXPECT_THAT(delivered_within(kAtOnce), ElementsAre(Slabs{1, 2}));
  put(3);
  put(4, 100, true);
  EXPECT_THAT(delivered_within(kAtOnce), ElementsAre(Slabs{3, 4}));
}

}  // namespace
}  // namespace quorra::client
