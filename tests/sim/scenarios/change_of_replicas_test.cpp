// `replicas` is in the ledger, and changes with the voters. No coordinator here has a file that
// says so.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

void set_replicas(SimulatedStudy& study, uint32_t replicas) {
  study.set_replicas(replicas);
  for (CoordinatorMachine& machine : study.coordinators) machine.start();
}

void never_finish_rereading(Bytes& head) {
  auto message = decode<wire::Message>(head);
  auto* report = std::get_if<wire::Report>(&message);
  if (!report) return;
  for (wire::Holding& holding : report->holdings) holding.reread = false;
  head = encode(message);
}

// Of five voters, three had the entry. Two replicas would have waited, and so must four.
TEST(ChangeOfReplicas, RaisingThemDoesNotHideWhatASmallerQuorumPublished) {
  SimulatedStudy study({.ranks = 5, .replicas = 3, .shards = 5, .high_water_mark_rises = false});
  study.complete_runs(0, 2);
  study.await_rest();
  const std::array old{study.ranks[0].disk().durable_image(),
                       study.ranks[1].disk().durable_image()};
  for (size_t rank : {3, 4}) study.fabric.isolate(study.ranks[rank].node().address());
  study.complete_runs(2, 3);

  for (CoordinatorMachine& machine : study.coordinators) machine.node().cut_power();
  study.etcd.forget_everything();
  for (size_t rank : {0, 1, 2}) study.ranks[rank].cut_power();
  study.world.run_for(10s);  // the other two give up their links, and what was on the way
  study.fabric.heal();
  for (size_t rank : {0, 1}) {
    study.checker.harm(study.ranks[rank]);
    study.ranks[rank].swap_disk(old[rank]);
    study.ranks[rank].start();
  }
  set_replicas(study, 4);
  EXPECT_FALSE(study.try_view(30s));

  study.ranks[2].start();
  EXPECT_THAT(study.query().manifest, SizeIs(3));
}

// Three replicas bear the loss of two disks, but these two were once all the voters.
void go_back_to_before_a_raise(bool high_water_mark_rises) {
  SimulatedStudy study({.ranks = 2, .high_water_mark_rises = high_water_mark_rises});
  study.complete_runs(0, 2);
  study.await_rest();
  const std::array old{study.ranks[0].disk().durable_image(),
                       study.ranks[1].disk().durable_image()};
  study.add_rank();
  set_replicas(study, 3);
  study.world.run_for(120s);
  study.complete_runs(2, 3);

  for (CoordinatorMachine& machine : study.coordinators) machine.node().cut_power();
  study.etcd.forget_everything();
  for (RankMachine& rank : study.ranks) rank.cut_power();
  study.world.run_for(10s);
  for (size_t rank : {0, 1}) {
    study.checker.harm(study.ranks[rank]);
    study.ranks[rank].swap_disk(old[rank]);
    study.ranks[rank].start();
  }
  set_replicas(study, 3);
  EXPECT_FALSE(study.try_view(30s));
}

TEST(ChangeOfReplicas, TheMarkExposesDisksFromBeforeARaise) { go_back_to_before_a_raise(true); }

TEST(ChangeOfReplicas, DisksFromBeforeARaiseAreExposedThoughTheMarkGoesBackToo) {
  go_back_to_before_a_raise(false);
}

// Two of three voters have a run whose leader died as it acknowledged it. The third has no room.
TEST(ChangeOfReplicas, FullRankDoesNotVouchForWhatWasPublishedWithoutIt) {
  for (const uint32_t at_first : {2, 3}) {
    SCOPED_TRACE(at_first);
    SimulatedStudy study({.ranks = 3, .high_water_mark_rises = false});
    set_replicas(study, at_first);
    study.complete_runs(0, 2);
    study.world.run_for(10s);
    // No shard loses a holder before its copies are reread, so the ledger shows no lowering.
    study.fabric.tamper = never_finish_rereading;
    set_replicas(study, 2);
    study.world.run_for(10s);
    study.ranks[2].disk().quota = 0;
    Solver& solver = study.launch(2);
    const auto checker = study.fabric.on_send;
    study.fabric.on_send = [&](const Node& from, const Address& to, ByteView head, auto& payload) {
      checker(from, to, head, payload);
      if (!std::holds_alternative<wire::Outcome>(decode<wire::Message>(head))) return;
      for (RankMachine& rank : study.ranks) study.fabric.isolate(rank.node().address());
    };
    ASSERT_TRUE(study.finish(solver).counted);
    study.fabric.on_send = checker;
    for (CoordinatorMachine& machine : study.coordinators) machine.node().cut_power();
    study.world.run_for(10s);
    study.fabric.tamper = nullptr;
    study.fabric.heal();

    set_replicas(study, 3);
    study.try_view(30s);  // the checker judges it
    study.ranks[2].disk().quota = UINT64_MAX;
    EXPECT_THAT(study.query().manifest, SizeIs(3));
  }
}

// Three replicas need all of three voters, so the voters must change first.
TEST(ChangeOfReplicas, RaisingThemDoesNotWaitForAVoterThatIsDown) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStudy study({.seed = seed, .ranks = 3});
    study.complete_runs(0, 2);
    study.await_rest();
    study.ranks[2].cut_power();
    if (seed % 2 == 0) {
      study.add_rank();
      set_replicas(study, 3);
    } else {
      set_replicas(study, 3);
      study.world.run_for(60s);
      EXPECT_THAT(study.complaint(), HasSubstr(study.ranks[2].name()));
      study.add_rank();
    }
    study.complete_runs(2, 4);
    EXPECT_THAT(study.query().manifest, SizeIs(4));
  }
}

TEST(ChangeOfReplicas, CoordinatorsThatMissedARaiseKeepAllTheCopiesAfterAPowerCut) {
  SimulatedStudy study({.ranks = 3, .replicas = 1});
  study.complete_runs(0, 2);
  study.set_replicas(2, {&study.coordinators[0], &study.coordinators[1]});
  study.await_rest();
  study.cut_all_power();
  study.etcd.forget_everything();
  study.start_all();
  study.complete_runs(2, 3);
  for (size_t lost : {0, 1}) {
    study.checker.harm(study.ranks[lost]);
    study.ranks[lost].swap_disk({});
    study.ranks[lost].start();
    study.await_rest();
    EXPECT_THAT(study.query().manifest, SizeIs(3));
  }
  EXPECT_EQ(study.status().replicas, 2);
}

// The copy that is to stay has damage which nobody has noticed.
TEST(ChangeOfReplicas, LoweringThemKeepsNoDamagedCopyInPlaceOfASoundOne) {
  for (size_t damaged = 0; damaged < 2; ++damaged) {
    SimulatedStudy study({.ranks = 2, .shards = 48});
    study.complete_runs(0, 3);
    study.await_rest();
    const Snapshot before = study.query();
    SimulatedDisk& disk = study.ranks[damaged].disk();
    study.checker.harm(study.ranks[damaged]);
    for (const std::string& name : disk.list()) {
      const int shards = name.starts_with("shard-all-") ? 48 : name.starts_with("shard-");
      for (int flips = 0; flips < shards; ++flips) disk.flip_bit(name);
    }
    study.ranks[damaged].node().background_delay = 500ms;  // or routine scrubbing would come first
    study.set_replicas(1);
    study.await("the extra copies to go", [&] { return copies_on_disk(study) <= 48; });
    study.cut_all_power();
    study.start_all();
    EXPECT_EQ(study.query().maps, before.maps);
  }
}

// Power is cut sooner here, before the damaged rank could have repaired its files from memory.
TEST(ChangeOfReplicas, LoweringThemKeepsNoDamagedCopyOnceTheSoundRankHasLetGo) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 3);
  const Snapshot before = study.query();
  study.await_rest();
  RankMachine& damaged = study.ranks[0];
  study.checker.harm(damaged);
  for (const std::string& name : damaged.disk().list()) {
    if (name.starts_with("shard-"))
      damaged.disk().make_unreadable(name, 0, damaged.disk().open(name)->size());
  }
  damaged.node().background_delay = 5s;  // or routine scrubbing would come first
  study.set_replicas(1);
  study.await("the sound rank to delete a copy",
              [&] { return !Autopsy(study).holds(study.ranks[1].name(), 0, 3); });
  study.cut_all_power();
  study.start_all();
  EXPECT_EQ(study.query().maps, before.maps);
}

TEST(ChangeOfReplicas, LoweringThemToTwoLeavesEveryShardOnBothHosts) {
  SimulatedStudy study({.ranks = 4, .ranks_on_first_host = 3, .replicas = 4, .shards = 8});
  study.complete_runs(0, 2);
  study.set_replicas(2);
  study.await("the extra copies to go", [&] { return copies_on_disk(study) == 16; });
  EXPECT_EQ(Autopsy(study).ledger().appended().loads().at(study.ranks[3].name()), 8);
}

TEST(ChangeOfReplicas, LoweringThemDuringADrainFindsAnotherSecondHost) {
  SimulatedStudy study({.ranks = 3, .ranks_on_first_host = 2, .replicas = 3});
  study.complete_runs(0, 2);
  study.submit({protocol::Drain{study.ranks[2].name()}});
  study.add_rank();
  study.set_replicas(2);
  study.await("the drain", [&] { return study.ranks[2].retired(); });
  study.await_rest();
}

// A primary has logged a run, and is destroyed, while its backup holds the commit up.
TEST(ChangeOfReplicas, LoweringThemCountsNoCopyOnADiskThatWasAlreadyLost) {
  SimulatedStudy study({.ranks = 5, .shards = 1, .rank_timeout = 20s, .least_hedge = 30s});
  study.complete_runs(0, 1);
  study.await_rest();
  const std::vector<RankName> holders = Autopsy(study).ledger().appended().holders(0);
  RankMachine& primary = *std::ranges::find(study.ranks, holders[0], &RankMachine::name);
  RankMachine& backup = *std::ranges::find(study.ranks, holders[1], &RankMachine::name);
  Solver& solver = study.start_run(1, 1);
  study.fabric.cut(primary.node().address(), backup.node().address());
  solver.go_on();
  study.world.run_for(500ms);
  ASSERT_FALSE(solver.outcome());
  study.checker.harm(primary);
  primary.destroy();

  study.set_replicas(1);
  study.world.run_for(5s);
  ASSERT_FALSE(study.is_being_edited());
  EXPECT_TRUE(study.finish(solver).counted);
  EXPECT_THAT(study.query().manifest, SizeIs(2));
}

// The two that are left could be all that a study with two replicas had ever known.
TEST(ChangeOfReplicas, LoweringThemTakesTheLargerQuorum) {
  SimulatedStudy study({.ranks = 3, .replicas = 3});
  study.complete_runs(0, 2);
  study.ranks[2].cut_power();
  study.set_replicas(2);
  study.world.run_for(30s);
  EXPECT_TRUE(study.is_being_edited());
  EXPECT_EQ(copies_on_disk(study), 3 * study.shape.shards);
  EXPECT_THAT(study.complaint(), HasSubstr("--replace " + study.ranks[2].name()));

  study.checker.harm(study.ranks[2]);
  study.ranks[2].swap_disk({});
  study.ranks[2].start_elsewhere();
  study.complete_runs(2, 3);
  study.await_rest();
  // A shared file is tidied at the rank's next tick, which rest does not wait for.
  study.await(
      "the extra copies to go", [&] { return copies_on_disk(study) == 2 * study.shape.shards; },
      1s);
}

}  // namespace
}  // namespace quorra::simulated
