#include "cluster/roster/roster.h"

#include <gmock/gmock.h>

#include "cluster/roster/staffing.h"
#include "unit/scratch.h"

namespace quorra {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

class Roster : public ::testing::Test {
 protected:
  void add_host(const Site& site) {
    settle(roster_, site);
    for (const Role role : {Role::kRank, Role::kCoordinator, Role::kEtcd}) {
      add_node(roster_, role, site, true);
    }
  }

  std::vector<std::string> hosts_on_duty(Role role) {
    std::vector<std::string> hosts;
    for (const Duty& duty : roster_.on_duty(study_.server)) {
      if (duty.role == role) hosts.push_back(duty.site.host);
    }
    return hosts;
  }

  ScratchDirectory scratch_;
  Study study_{.name = "dam", .cells = 100, .steps = 3, .fields = {{"depth"}}};
  StudyRoster roster_{StudyDirectory::create(scratch_.path / "study", study_)};
};

TEST_F(Roster, EtcdGetsThreeMembersOnThreeHostsAndNoMore) {
  add_host({"a"});
  add_node(roster_, Role::kEtcd, {"a"}, false);
  add_host({"b"});
  EXPECT_THAT(hosts_on_duty(Role::kEtcd), ElementsAre("a"));
  add_host({"c"});
  add_host({"d"});
  EXPECT_THAT(hosts_on_duty(Role::kEtcd), ElementsAre("a", "b", "c"));

  Duty leaving = *roster_.duty("etcd-b-0");
  leaving.state = Duty::State::kRetired;
  roster_.set(leaving);
  EXPECT_THAT(hosts_on_duty(Role::kEtcd), ElementsAre("a", "c", "d"));
}

TEST_F(Roster, FixedPortsDoNotOverlap) {
  add_host({.host = "a", .base_port = 7000});
  add_node(roster_, Role::kRank, {.host = "a", .base_port = 7000}, false);
  std::vector<int> ports;
  for (const Duty& duty : roster_.duties()) ports.push_back(duty.port);
  EXPECT_THAT(ports, ElementsAre(7000, 7001, 7002, 7004, 7007));
}

TEST_F(Roster, OnlyStoppedHostsWhoseDataIsInReachLoseTheirRanks) {
  add_host({"stopped"});
  add_host({"answering"});
  add_host({.host = "own-disk", .data_dir = "/nowhere"});
  adopt_abandoned_nodes(roster_, {{"new"}}, {"answering"});
  EXPECT_THAT(hosts_on_duty(Role::kRank), UnorderedElementsAre("new", "answering", "own-disk"));
}

TEST(NoticeBoard, CopiesAgreeWhateverTheOrderOfMerging) {
  const ScratchDirectory scratch;
  NoticeBoard first(scratch.path / "1"), second(scratch.path / "2");
  const Notice old{"key", 1, "old"}, rival{"key", 2, "a"}, winner{"key", 2, "b"};
  first.merge({old, rival, winner});
  second.merge({winner, rival, old});
  EXPECT_EQ(NoticeBoard(scratch.path / "1").notices().at("key").text, "b");
  EXPECT_EQ(NoticeBoard(scratch.path / "2").notices().at("key").text, "b");
}

TEST(NoticeBoard, APostWinsOverAHostWhoseClockIsAhead) {
  const ScratchDirectory scratch;
  NoticeBoard board(scratch.path);
  const Notice from_the_future{"key", UINT64_MAX / 2, "theirs"};
  board.merge({from_the_future});
  board.post("key", "ours");
  board.merge({from_the_future});
  EXPECT_EQ(board.notices().at("key").text, "ours");
  EXPECT_THROW(board.merge({{"../secret", 1, ""}}), CorruptData);
}

}  // namespace
}  // namespace quorra
