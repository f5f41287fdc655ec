#include "protocol/wire/routes.h"

#include <gmock/gmock.h>

namespace quorra::protocol {
namespace {

using testing::ElementsAre;

TEST(Routes, ASenderIsToldOfEveryPrimaryOfItsBlockAndOfNoOther) {
  const wire::Routes all{7, {{{0, 4}, "a"}, {{4, 5}, "b"}, {{5, 9}, "c"}, {{12, 16}, "a"}}};
  const auto primaries_of = [&](study::ShardRange block) {
    const wire::Routes told = routes_to(block, all);
    EXPECT_EQ(told.version, 7);
    std::vector<Address> primaries;
    for (const wire::Route& route : told.routes) primaries.push_back(route.primary);
    return primaries;
  };
  EXPECT_THAT(primaries_of({0, 16}), ElementsAre("a", "b", "c", "a"));
  EXPECT_THAT(primaries_of({4, 5}), ElementsAre("b"));
  EXPECT_THAT(primaries_of({3, 6}), ElementsAre("a", "b", "c"));
  EXPECT_THAT(primaries_of({6, 7}), ElementsAre("c"));
  EXPECT_THAT(primaries_of({9, 12}), ElementsAre());
}

}  // namespace
}  // namespace quorra::protocol
