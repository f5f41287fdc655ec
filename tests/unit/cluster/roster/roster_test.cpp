#include "cluster/roster/roster.h"

#include <gmock/gmock.h>

#include "cluster/roster/assignment.h"
#include "platform/os/files.h"
#include "unit/damage.h"
#include "unit/scratch.h"

namespace quorra::cluster {
namespace {

using ::testing::ElementsAre;
using ::testing::UnorderedElementsAre;

class RosterTest : public ::testing::Test {
 protected:
  void add_host(const HostConfig& host_config) {
    configure_host(roster_, host_config);
    for (const Role role : {Role::kRank, Role::kCoordinator, Role::kEtcd}) {
      add_node(roster_, role, host_config, true);
    }
  }

  std::vector<std::string> wanted_hosts(Role role) {
    std::vector<std::string> hosts;
    for (const NodeSpec& spec : roster_.wanted_nodes(study_.server)) {
      if (spec.role == role) hosts.push_back(spec.host_config.host);
    }
    return hosts;
  }

  ScratchDirectory scratch_;
  study::Study study_{.name = "dam", .places = {{.cells = 100}}, .fields = {{{.steps = 3}}}};
  Roster roster_{study::StudyDirectory::create(scratch_.path / "study", study_)};
};

TEST_F(RosterTest, EtcdGetsThreeMembersOnThreeHostsAndNoMore) {
  add_host({"a"});
  add_node(roster_, Role::kEtcd, {"a"}, false);
  add_host({"b"});
  EXPECT_THAT(wanted_hosts(Role::kEtcd), ElementsAre("a"));
  add_host({"c"});
  add_host({"d"});
  EXPECT_THAT(wanted_hosts(Role::kEtcd), ElementsAre("a", "b", "c"));

  NodeSpec leaving = *roster_.spec("etcd-b-0");
  leaving.state = NodeSpec::State::kRetired;
  roster_.set(leaving);
  EXPECT_THAT(wanted_hosts(Role::kEtcd), ElementsAre("a", "c", "d"));
}

TEST_F(RosterTest, AHostThatMissedAMoveOrARetirementUndoesNeither) {
  add_host({"a"});
  add_host({"b"});
  Roster stale(study::StudyDirectory::create(scratch_.path / "other", study_));
  stale.store(roster_);
  replace_rank(roster_, *roster_.spec("rank-b-0"), {"a"});
  NodeSpec member = *roster_.spec("etcd-b-0");
  member.state = NodeSpec::State::kRetired;
  roster_.set(member);
  set_absent(roster_, "b", Absence::kSilent);

  configure_host(stale, {.host = "b", .base_port = 7000});
  roster_.store(stale);
  EXPECT_EQ(roster_.spec("rank-b-0")->host_config.host, "a");
  EXPECT_EQ(roster_.spec("etcd-b-0")->state, NodeSpec::State::kRetired);
  EXPECT_EQ(roster_.spec("coordinator-b-0")->host_config.base_port, 7000);

  configure_host(stale, {"login"});
  for (const char* name : {"rank-b-0", "etcd-b-0"})
    borrow_node(stale, *stale.spec(name), {"login"});
  roster_.store(stale);
  EXPECT_EQ(roster_.spec("rank-b-0")->host_config.host, "a");
  EXPECT_EQ(roster_.spec("etcd-b-0")->state, NodeSpec::State::kRetired);
}

TEST_F(RosterTest, StopDoesNotOverrideALaterStartOnAHostWhoseClockIsBehind) {
  const MapItem start = [&] {
    Roster other(study::StudyDirectory::create(scratch_.path / "other", study_));
    other.set(ServerMode{ServerMode::Kind::kUp});
    return other.map().items().at(Roster::kModeKey);
  }();
  constexpr uint64_t kMinute = 60'000'000;
  roster_.map().merge({{start.key, start.version - 2 * kMinute, start.text}});
  roster_.set(ServerMode{ServerMode::Kind::kDown});
  roster_.set(ServerMode{ServerMode::Kind::kDown});
  EXPECT_EQ(roster_.mode().kind, ServerMode::Kind::kDown);

  roster_.map().merge({{start.key, start.version - kMinute, start.text}});
  EXPECT_EQ(roster_.mode().kind, ServerMode::Kind::kUp);
}

TEST_F(RosterTest, FewerRanksStayOnAsManyHostsAsTheyCan) {
  add_host({"a"});
  for (int more = 0; more < 2; ++more) add_node(roster_, Role::kRank, {"a"}, true);
  add_host({"b"});
  add_host({"c"});
  keep_only_ranks(roster_, 3);
  std::vector<std::string> names;
  for (const NodeSpec& rank : active(roster_, Role::kRank)) names.push_back(rank.name);
  EXPECT_THAT(names, ElementsAre("rank-a-0", "rank-b-0", "rank-c-0"));
}

TEST_F(RosterTest, AStartOutweighsRepeatsOfTheStopBeforeItWhateverTheClocks) {
  roster_.set(ServerMode{ServerMode::Kind::kUp});
  MapItem start = roster_.map().items().at(Roster::kModeKey);
  start.version += 600'000'000;
  roster_.map().merge({start});
  roster_.set(ServerMode{});
  Roster fast(study::StudyDirectory::create(scratch_.path / "other", study_));
  fast.store(roster_);
  for (int repeat = 0; repeat < 2; ++repeat) fast.set(ServerMode{});
  roster_.set(ServerMode{ServerMode::Kind::kUp});
  roster_.store(fast);
  EXPECT_EQ(roster_.mode().kind, ServerMode::Kind::kUp);
}

TEST_F(RosterTest, ALastResortIsChosenOnlyToReachThreeHosts) {
  const auto add_rank_host = [this](const std::string& host) {
    configure_host(roster_, {.host = host, .data_dir = "/for-ranks"});
    add_last_resorts(roster_, {.host = host, .data_dir = "/for-ranks"});
  };
  add_host({"a"});
  add_rank_host("b");
  EXPECT_THAT(wanted_hosts(Role::kCoordinator), ElementsAre("a"));
  add_rank_host("c");
  add_rank_host("d");
  EXPECT_THAT(wanted_hosts(Role::kEtcd), ElementsAre("a", "b", "c"));
  EXPECT_THAT(wanted_hosts(Role::kCoordinator), ElementsAre("a", "b", "c"));
  EXPECT_EQ(roster_.spec("etcd-b-0")->host_config.data_dir, "");

  add_host({"e"});
  add_host({"f"});
  EXPECT_THAT(wanted_hosts(Role::kEtcd), ElementsAre("a", "e", "f"));
  set_absent(roster_, "e", Absence::kSilent);
  EXPECT_THAT(wanted_hosts(Role::kEtcd), ElementsAre("a", "f", "b"));
}

TEST_F(RosterTest, NodeSpecsKeepTheirFormOnDisk) {
  const std::string text = R"({"name":"rank-7","port":7001,"queue":3,"role":"rank",)"
                           R"("site":{"base_port":7000,"data_dir":"","host":"a","listen":""},)"
                           R"("state":"leaving"})"
                           "\n";
  roster_.map().post("rank-7.duty", text);
  ASSERT_TRUE(roster_.spec("rank-7"));
  roster_.set(*roster_.spec("rank-7"));
  EXPECT_EQ(roster_.map().items().at("rank-7.duty").text, text);
}

TEST_F(RosterTest, ARankThatAStaleHostReplacesAfterItsDrainIsNotCountedOn) {
  for (const char* host : {"a", "b"}) add_host({host});
  Roster stale(study::StudyDirectory::create(scratch_.path / "other", study_));
  stale.store(roster_);
  for (NodeSpec spec : roster_.specs()) {
    if (spec.host_config.host == "b") spec.state = NodeSpec::State::kRetired;
    roster_.set(spec);
  }
  replace_rank(stale, *stale.spec("rank-b-0"), {"b"});
  roster_.store(stale);

  EXPECT_EQ(active(roster_, Role::kRank).size(), 1);
}

TEST_F(RosterTest, FixedPortsDoNotOverlap) {
  add_host({.host = "a", .base_port = 7000});
  add_node(roster_, Role::kRank, {.host = "a", .base_port = 7000}, false);
  std::vector<int> ports;
  for (const NodeSpec& spec : roster_.specs()) ports.push_back(spec.port);
  EXPECT_THAT(ports, ElementsAre(7000, 7001, 7002, 7004, 7007));
}

TEST_F(RosterTest, OnlyStoppedHostsWhoseDataIsInReachLoseTheirRanks) {
  add_host({"stopped"});
  add_host({"answering"});
  add_host({.host = "own-disk", .data_dir = "/nowhere"});
  adopt_abandoned_nodes(roster_, {{"new"}}, {"answering"});
  EXPECT_THAT(wanted_hosts(Role::kRank), UnorderedElementsAre("new", "answering", "own-disk"));
}

TEST_F(RosterTest, AHostWithNoServerStaysWhenTheStudyMovesUnlessItWasLent) {
  add_host({"old"});
  for (const char* host : {"gateway", "job", "new"}) configure_host(roster_, {host});
  lend(roster_, "job");
  adopt_abandoned_nodes(roster_, {{"new"}}, {});
  EXPECT_THAT(wanted_hosts(Role::kSupervisor), UnorderedElementsAre("gateway", "new"));
}

TEST_F(RosterTest, ADraftIsStoredThoughWhatItHeardFromOthersCannotBe) {
  Roster draft(roster_.directory(), Roster::Changes::kInMemory);
  draft.map().hear({{"a.given", 1, "an edit"}});
  configure_host(draft, {"here"});
  const auto in_the_way = roster_.directory().path() / study::Entry::kRoster / "a.given";
  std::filesystem::create_directories(in_the_way / "folder");
  roster_.store(draft);
  std::filesystem::remove_all(in_the_way);
  EXPECT_TRUE(Roster(roster_.directory()).spec(supervisor_name("here")));
}

TEST_F(RosterTest, OnlyHostsWithVotesMakeAMajority) {
  for (const char* host : {"a", "b", "c"}) add_host({host});
  configure_host(roster_, {"solvers"});
  EXPECT_THAT(roster_.hosts_of_voters(), ElementsAre("a", "b", "c"));
  roster_.set_voters({"rank-a-0", "rank-c-0"});
  EXPECT_THAT(roster_.hosts_of_voters(), ElementsAre("a", "c"));
}

TEST_F(RosterTest, ListedHostsGetAnEvenShareOfEachRole) {
  for (int i = 0; i < 3; ++i) add_host({"a"});
  spread_nodes(roster_, {{"a"}, {"b"}, {"c"}}, {}, {}, [](auto&) { return true; });
  for (const Role role : {Role::kRank, Role::kCoordinator, Role::kEtcd}) {
    EXPECT_THAT(wanted_hosts(role), UnorderedElementsAre("a", "b", "c"));
  }
}

TEST_F(RosterTest, ARankThatCannotMoveIsReplacedOnlyOnAHostThatCanStart) {
  for (int i = 0; i < 4; ++i) add_host({.host = "a", .data_dir = "/nowhere"});
  spread_nodes(roster_, {{"a"}, {"b"}, {"misspelt"}}, {}, {},
               [](const std::string& host) { return host == "b"; });
  EXPECT_EQ(active(roster_, Role::kRank, "a").size(), 2);
  EXPECT_EQ(active(roster_, Role::kRank, "b").size(), 2);
  EXPECT_THAT(wanted_hosts(Role::kRank), ElementsAre("a", "a", "a", "a", "b", "b"));
}

TEST_F(RosterTest, BorrowedNodesGoBackToTheirPortsUnlessTheirHostWasDrained) {
  for (const char* host : {"a", "b", "c"}) add_host({.host = host, .base_port = 7000});
  const uint16_t port = roster_.spec("etcd-b-0")->port;
  EXPECT_THAT(borrow_nodes(roster_, {.host = "a", .base_port = 7000}, {}), ElementsAre("b", "c"));
  EXPECT_THAT(wanted_hosts(Role::kRank), ElementsAre("a", "a", "a"));
  NodeSpec drained = *roster_.spec(supervisor_name("c"));
  drained.state = NodeSpec::State::kRetired;
  roster_.set(drained);

  give_back_nodes(roster_);
  EXPECT_THAT(wanted_hosts(Role::kRank), ElementsAre("a", "b", "a"));
  EXPECT_EQ(roster_.spec("etcd-b-0")->port, port);
}

TEST_F(RosterTest, AnAbsentHostIsChosenOnlyIfThereIsNoOther) {
  for (const char* host : {"a", "b", "c"}) add_host({host});
  set_absent(roster_, "a", Absence::kLeft);
  EXPECT_THAT(wanted_hosts(Role::kEtcd), ElementsAre("b"));
  EXPECT_THAT(wanted_hosts(Role::kCoordinator), ElementsAre("b", "c"));
  for (const char* host : {"b", "c"}) set_absent(roster_, host, Absence::kSilent);
  EXPECT_THAT(wanted_hosts(Role::kEtcd), UnorderedElementsAre("a", "b", "c"));
}

TEST_F(RosterTest, ADraftLeavesNoTraceUntilItIsStored) {
  Roster draft(roster_.directory(), Roster::Changes::kInMemory);
  configure_host(draft, {"a"});
  EXPECT_TRUE(Roster(roster_.directory()).specs().empty());
  EXPECT_FALSE(roster_.is_shared_with("a"));
  roster_.store(draft);
  EXPECT_EQ(Roster(roster_.directory()).specs().size(), 1);
  EXPECT_TRUE(Roster(roster_.directory()).is_shared_with("a"));
}

ReplicatedMap map_in(const std::filesystem::path& folder) {
  return {folder / "items", folder / "spares"};
}

TEST(ReplicatedMap, NoDamageToOneFileChangesAnItem) {
  const ScratchDirectory scratch;
  const MapItem item{"key", 12, "max = 2"};
  map_in(scratch.path).merge({item});
  for (const auto& file : {scratch.path / "items/key", scratch.path / "spares/key"}) {
    const std::string sound = *read_file(file);
    for_each_damage(file, [&] {
      ReplicatedMap map = map_in(scratch.path);
      EXPECT_EQ(encode(map.list()), encode(std::vector{item}));
      map.mend(false);
      EXPECT_EQ(read_file(file), sound);
    });
  }
}

TEST(ReplicatedMap, AnItemWithNoSoundCopyIsNotPassedOnAndComesBackFromAnotherHost) {
  const ScratchDirectory scratch;
  const MapItem item{"key", 12, "max = 2"};
  map_in(scratch.path).merge({item, {"other", 13, "max = 3"}});
  for (const auto& folder : {scratch.path / "items", scratch.path / "spares"})
    std::filesystem::rename(folder / "other", folder / "key");
  ReplicatedMap map = map_in(scratch.path);
  EXPECT_TRUE(map.items().empty());
  map.merge({item});
  EXPECT_EQ(map_in(scratch.path).items().at("key").text, item.text);
}

TEST(ReplicatedMap, AnItemThatCannotBeWrittenHoldsUpNoOtherAndIsWrittenLater) {
  const ScratchDirectory scratch;
  const auto open = [&] { return ReplicatedMap(scratch.path / "map", scratch.path / "spares"); };
  ReplicatedMap map = open();
  std::filesystem::create_directories(scratch.path / "map" / "first" / "in the way");
  map.hear({{"first", 1, "joins"}, {"second", 1, "stops"}});
  EXPECT_THROW(map.merge({{"first", 2, "is changed here"}}), FileError);
  EXPECT_EQ(map.list().size(), 2);
  std::filesystem::remove_all(scratch.path / "map" / "first");
  EXPECT_EQ(open().version_of("second"), 1);
  map.hear({});
  EXPECT_EQ(open().version_of("first"), 1);
}

TEST(ReplicatedMap, CopiesAgreeWhateverTheOrderOfMerging) {
  const ScratchDirectory scratch;
  ReplicatedMap first = map_in(scratch.path / "1"), second = map_in(scratch.path / "2");
  const MapItem old{"key", 1, "old"}, rival{"key", 2, "a"}, winner{"key", 2, "b"};
  first.merge({old, rival, winner});
  second.merge({winner, rival, old});
  EXPECT_EQ(map_in(scratch.path / "1").items().at("key").text, "b");
  EXPECT_EQ(map_in(scratch.path / "2").items().at("key").text, "b");
}

TEST(ReplicatedMap, APostWinsOverAHostWhoseClockIsAhead) {
  const ScratchDirectory scratch;
  ReplicatedMap map = map_in(scratch.path);
  const MapItem from_the_future{"key", UINT64_MAX / 2, "theirs"};
  map.merge({from_the_future});
  map.post("key", "ours");
  map.merge({from_the_future});
  EXPECT_EQ(map.items().at("key").text, "ours");
  EXPECT_THROW(map.merge({{"../secret", 1, ""}}), CorruptData);
}

}  // namespace
}  // namespace quorra::cluster
