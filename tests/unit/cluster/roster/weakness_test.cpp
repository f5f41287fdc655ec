#include "cluster/roster/weakness.h"

#include <gmock/gmock.h>

namespace quorra::cluster {
namespace {

using ::testing::HasSubstr;

class WeaknessTest : public ::testing::Test {
 protected:
  WeaknessTest() {
    plan_.coordinators = {"a", "b", "c"};
    plan_.members = {{"etcd-0", "a"}, {"etcd-1", "b"}, {"etcd-2", "c"}};
  }
  Weakness weakness(uint32_t replicas = 2) const {
    return find_weakness(plan_, working_, replicas);
  }

  HostPlan plan_;
  WorkingServers working_{{"a", "b", "c"}, {"a", "b", "c"}, {"a", "b", "c"}};
};

TEST_F(WeaknessTest, ThreeWholeHostsHaveNoneUnlessThereIsOneReplica) {
  EXPECT_EQ(weakness().text, "");
  EXPECT_THAT(weakness(1).text, HasSubstr("one copy"));
  EXPECT_FALSE(weakness(1).passing);
}

TEST_F(WeaknessTest, ADeadMemberMattersOnlyIfThreeHostsAreUp) {
  working_ = {{"a", "b"}, {"a", "b"}, {"a", "b"}};
  EXPECT_EQ(weakness().text, "");
  plan_.spare_hosts = {"d"};
  EXPECT_THAT(weakness().text, HasSubstr("only 2 of etcd's 3"));
  EXPECT_TRUE(weakness().passing);
}

TEST_F(WeaknessTest, EtcdOrTheCoordinatorsMayDependOnOneHost) {
  plan_.members = {{"etcd-0", "a"}};
  working_.members = {"a"};
  EXPECT_THAT(weakness().text, HasSubstr("no majority without a"));
  plan_.members = {};  // someone else runs it
  working_.members = {};
  EXPECT_EQ(weakness().text, "");
  working_.coordinators = {"a"};
  EXPECT_TRUE(weakness().passing);
  plan_.coordinators = {"a"};
  EXPECT_THAT(weakness().text, HasSubstr("only a has a coordinator"));
}

TEST_F(WeaknessTest, RanksMustBeOnThreeHostsUnlessNoneCouldBeSpared) {
  working_.ranks = {"a", "b"};
  EXPECT_EQ(weakness().text, "");
  working_.ranks = {"a", "a", "b"};
  EXPECT_THAT(weakness().text, HasSubstr("only a and b have ranks"));
  working_.ranks = {"a", "a"};
  EXPECT_THAT(weakness().text, HasSubstr("only a has ranks"));
}

}  // namespace
}  // namespace quorra::cluster
