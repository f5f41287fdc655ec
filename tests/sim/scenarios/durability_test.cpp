// What was acknowledged stays, whatever disks and etcd lose; and when too much is lost, the study
// says so instead of guessing.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::SizeIs;

void lose_disk(SimulatedStudy& study, size_t rank, const SimulatedDisk::Image& left = {}) {
  study.checker.harm(study.ranks[rank]);
  study.ranks[rank].swap_disk(left);
}

TEST(Durability, PowerLossAtTheAcknowledgmentLosesNothing) {
  for (uint64_t seed = 1; seed <= 30; ++seed) {
    SimulatedStudy study({.seed = seed});
    study.complete_runs(0, 3);
    study.cut_all_power();
    study.etcd.forget_everything();
    study.start_all();
    EXPECT_THAT(study.query().manifest, SizeIs(3)) << "seed " << seed;
  }
}

TEST(Durability, ThreeReplicasSurviveTwoMachinesLostAtOnce) {
  SimulatedStudy study({.ranks = 5, .replicas = 3});
  study.complete_runs(0, 4);
  const Snapshot before = study.query();
  lose_disk(study, 0);
  lose_disk(study, 1);
  EXPECT_EQ(study.query().maps, before.maps);
  study.complete_runs(4, 5);
  study.await_rest();
}

TEST(Durability, CommitsWaitForACopyButReadsDoNot) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 2);
  lose_disk(study, 1);
  Solver& waiting = study.launch(2);
  study.world.run_for(30s);
  EXPECT_FALSE(waiting.outcome());
  EXPECT_THAT(study.query().manifest, SizeIs(2));

  study.add_rank();
  EXPECT_TRUE(study.finish(waiting).counted);
}

TEST(Durability, OldDiskCatchesUpAndThenCarriesTheStudyAlone) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 2);
  const SimulatedDisk::Image old = study.ranks[0].disk().image();
  study.complete_runs(2, 8);
  lose_disk(study, 0, old);
  study.ranks[0].start();
  study.await_rest();

  lose_disk(study, 1);
  study.ranks[1].start();
  EXPECT_THAT(study.query().manifest, SizeIs(8));
}

TEST(Durability, FlippedBitInEveryFileIsRepairedUnasked) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedStudy study({.seed = seed});
    study.complete_runs(0, 8);
    SimulatedDisk& disk = study.ranks[0].disk();
    for (const std::string& name : disk.list()) disk.flip_bit(name);
    study.await_rest();
  }
}

TEST(Durability, FullOrFailingDiskTakesItsRankOut) {
  SimulatedStudy study({.ranks = 5});
  study.complete_runs(0, 2);
  study.ranks[0].disk().capacity = 0;
  study.complete_runs(2, 4);
  study.ranks[1].disk().failing_syncs = true;
  study.complete_runs(4, 6);
  study.submit({}, [](const LedgerState& ledger) { EXPECT_THAT(ledger.voters(), SizeIs(3)); });
}

// Rank 2 misses the newest runs, rank 1 goes back to before them, etcd forgets them, and the one
// rank that knows is cut off.
TEST(Amnesia, StudyWaitsForTheOnlyRankThatRemembers) {
  SimulatedStudy study({.ranks = 3, .witnessed = false});
  study.complete_runs(0, 2);
  const SimulatedDisk::Image old = study.ranks[1].disk().image();
  study.ranks[2].kill();
  study.complete_runs(2, 4);

  study.cut_all_power();
  study.etcd.forget_everything();
  lose_disk(study, 1, old);
  study.fabric.isolate(study.ranks[0].node().address());
  study.start_all();
  EXPECT_FALSE(study.try_view(30s));

  study.fabric.heal();
  EXPECT_THAT(study.query().manifest, SizeIs(4));
}

TEST(Refusal, NamesTheShardsAndDirectoriesOfTooManyLostCopies) {
  SimulatedStudy study({.ranks = 5, .shards = 5});
  study.complete_runs(0, 4);
  std::vector<RankName> holders;
  study.submit({}, [&](const LedgerState& ledger) { holders = ledger.holders(0); });
  std::map<RankMachine*, SimulatedDisk::Image> taken;
  for (size_t index = 0; index < study.ranks.size(); ++index) {
    if (std::ranges::count(holders, study.ranks[index].name()) == 0) continue;
    taken[&study.ranks[index]] = study.ranks[index].disk().image();
    lose_disk(study, index);
  }
  study.start_all();
  study.world.run_for(20s);
  EXPECT_FALSE(study.try_read(study.try_view(5s).value()));
  EXPECT_THAT(study.complaint(), AllOf(HasSubstr("shards 0"), HasSubstr("/data/" + holders[0]),
                                       HasSubstr("/data/" + holders[1])));

  for (auto& [rank, image] : taken) rank->swap_disk(image);
  study.start_all();
  study.complete_runs(4, 5);
}

TEST(Refusal, WitnessExposesAClusterWhoseEveryDiskWentBack) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 2);
  const SimulatedDisk::Image old[] = {study.ranks[0].disk().image(), study.ranks[1].disk().image()};
  study.complete_runs(2, 4);
  study.world.run_for(1s);

  study.cut_all_power();
  study.etcd.forget_everything();
  lose_disk(study, 0, old[0]);
  lose_disk(study, 1, old[1]);
  study.start_all();
  EXPECT_FALSE(study.try_view(30s));
  EXPECT_THAT(study.complaint(), AllOf(HasSubstr("old copies"), HasSubstr("/data/rank-0")));
}

TEST(Refusal, EmptyClusterNeverFoundsTheStudyAgain) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 1);
  study.world.run_for(1s);
  study.cut_all_power();
  study.etcd.forget_everything();
  lose_disk(study, 0);
  lose_disk(study, 1);
  study.start_all();
  EXPECT_FALSE(study.try_view(30s));
  EXPECT_THAT(study.complaint(), HasSubstr("The study has begun"));
}

}  // namespace
}  // namespace quorra::simulated
