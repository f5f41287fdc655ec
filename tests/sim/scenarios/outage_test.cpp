// One of three servers is lost, and its shards take long to copy.
#include <gmock/gmock.h>

#include "sim/gap_watch.h"
#include "sim/known_issue.h"
#include "sim/shed_watch.h"

namespace quorra::simulated {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::Key;
using testing::SizeIs;

class Outage : public testing::Test {
 protected:
  explicit Outage(bool moves_are_costly = true)
      : study({.runs = 400,
               .shards = 48,
               .steps = 1,
               .binned = 1,
               .runs_worth_a_state = 64,
               .staged_runs = 32,
               .checkpoint_log_ratio = 2,
               .moves_are_costly = moves_are_costly}) {
    study.complete_runs(0, 3);
  }

  void launch(int runs, Duration apart) {
    for (; runs > 0; --runs, study.world.run_for(apart)) study.launch(RunId(study.solvers.size()));
  }
  void delay_copies(Duration delay) {
    for (RankMachine& rank : study.ranks) rank.node().copy_delay = delay;
  }
  uint32_t most_handoffs() {
    return std::ranges::max(study.status().ranks, {}, &coordinator::RankHealth::handoffs).handoffs;
  }
  uint32_t shards_on(size_t rank) {
    const coordinator::RankHealth health = study.status().ranks.at(rank);
    return health.primaries + health.backups;
  }
  void lose_rank_1_and_repair() {
    study.ranks[1].cut_power();
    launch(10, 1s);
    ASSERT_EQ(shards_on(1), 0);
  }
  void expect_every_run() {
    for (int second = 0; !std::ranges::all_of(study.solvers, &Solver::counted); ++second) {
      ASSERT_LT(second, 120);
      study.world.run_for(1s);
    }
    EXPECT_THAT(study.query().manifest, SizeIs(study.solvers.size()));
  }

  SimulatedStudy study;
};

// The leader sheds a rank sooner if its shards are small.
class AnyOutage : public testing::WithParamInterface<bool>, public Outage {
 protected:
  AnyOutage() : Outage(GetParam()) {}
};

INSTANTIATE_TEST_SUITE_P(SmallOrLargeShards, AnyOutage, testing::Bool());

TEST_P(AnyOutage, RunsAreAcknowledgedWhileTheSurvivorsCopyItsShards) {
  delay_copies(60s);
  const GapWatch gaps(study);
  study.ranks[1].cut_power();
  for (int batch = 0; batch < 10; ++batch, study.world.run_for(2s)) launch(28, {});
  study.world.run_for(11s);
  EXPECT_LT(seconds(gaps.longest), 10);
  EXPECT_GE(most_handoffs(), 280 * 16);

  // A new leader must hear of every handoff, and not only of the latest.
  study.leader()->node().kill();
  launch(1, {});
  expect_every_run();
  EXPECT_GE(most_handoffs(), 281 * 16);
  delay_copies({});
  for (int second = 0; most_handoffs() > 0; ++second, study.world.run_for(1s))
    ASSERT_LT(second, 180);
  study.query();
}

TEST_P(AnyOutage, ASurvivorIsNotShedWhileItSuppliesTheRankThatReturns) {
  study.ranks[1].cut_power();
  launch(10, 1s);
  const ShedWatch watch(study);
  study.ranks[2].node().compute_delay = 700ms;
  launch(60, 500ms);
  for (RankMachine& rank : study.ranks) rank.node().background_queue = 2s;
  study.start_all();
  launch(30, 500ms);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());

  study.ranks[2].node().compute_delay = {};
  for (RankMachine& rank : study.ranks) rank.node().background_queue = {};
  expect_every_run();
  study.await_rest();
}

TEST_F(Outage, ARankThatReturnsIsNotShedForCopiesThatNoShardNeeds) {
  lose_rank_1_and_repair();
  const ShedWatch watch(study);
  const GapWatch gaps(study);
  study.start_all();
  study.await("its first shards", [&] { return shards_on(1) > 0; });
  study.ranks[1].node().background_queue = 1min;
  launch(80, 500ms);
  EXPECT_LT(shards_on(1), 32);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
  EXPECT_LT(seconds(gaps.longest), 3);

  study.ranks[1].node().background_queue = {};
  study.await_rest();
  EXPECT_EQ(shards_on(1), 32);
}

// Each load ends a few epochs too late, until the runs pause.
TEST_F(Outage, ARankThatReturnsKeepsItsCopiesWhileTheyKeepPace) {
  lose_rank_1_and_repair();
  const ShedWatch watch(study);
  study.ranks[1].node().background_queue = 2s;
  study.start_all();
  launch(68, 500ms);
  EXPECT_EQ(shards_on(1), 0);
  study.await(
      "its first shards", [&] { return shards_on(1) > 0; }, 5s);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
}

TEST_F(Outage, ARankThatReturnsBeforeTheRepairEndsIsNotShedWhileItCatchesUp) {
  delay_copies(1min);
  study.ranks[1].cut_power();
  launch(20, 500ms);
  const ShedWatch watch(study);
  const GapWatch gaps(study);
  delay_copies(8s);
  study.start_all();
  launch(50, 1s);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
  EXPECT_LT(seconds(gaps.longest), 3);
  delay_copies({});
  expect_every_run();
  study.await_rest();
}

TEST_F(Outage, ARankThatReturnsBeforeTheRepairEndsIsShedIfItCannotCatchUp) {
  delay_copies(20s);
  study.ranks[1].cut_power();
  launch(10, 1s);
  const ShedWatch watch(study);
  delay_copies({});
  study.ranks[1].node().copy_delay = 1h;
  study.start_all();
  launch(32, 1s);
  EXPECT_THAT(watch.first_shed_at, ElementsAre(Key("rank-1")));
  expect_every_run();
}

TEST_F(Outage, OneOfThreeIsNotShedForAFewStallsButIsOnceItHangs) {
  const ShedWatch watch(study);
  const GapWatch gaps(study);
  for (int stall = 0; stall < 5; ++stall) {
    study.ranks[1].node().pause();
    launch(10, 250ms);
    study.ranks[1].node().resume();
    launch(2, 250ms);
  }
  launch(20, 500ms);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());

  study.ranks[1].node().compute_delay = 1h;
  launch(24, 500ms);
  EXPECT_THAT(watch.first_shed_at, ElementsAre(Key("rank-1")));
  EXPECT_LT(seconds(gaps.longest), 3);
  expect_every_run();
}

TEST_F(Outage, TheStatusSaysWhyARunThatCannotBeSentAgainWaits) {
  delay_copies(20s);
  study.ranks[1].cut_power();
  launch(10, 1s);
  EXPECT_THAT(study.complaint(), IsEmpty());
  const Solver& big = study.launch(RunId(study.solvers.size()), {.unbuffered = true});
  study.world.run_for(6s);
  EXPECT_FALSE(big.outcome());
  EXPECT_THAT(study.complaint(), HasSubstr("runs.client_memory"));
  delay_copies({});
  expect_every_run();
  EXPECT_THAT(study.complaint(), IsEmpty());
}

TEST_F(Outage, ARunThatCannotBeSentAgainDoesNotWaitForTheRepair) {
  known_issue("nobody can hand off an unbuffered run's values", "the large run", [&] {
    delay_copies(60s);
    study.ranks[1].cut_power();
    launch(10, 1s);
    const Solver& big = study.launch(RunId(study.solvers.size()), {.unbuffered = true});
    study.await(
        "the large run", [&] { return big.counted(); }, 10s);
  });
}

// No load shows progress before it ends, which is after the first deadline.
TEST(SlowLoads, GetOneHeirShedAndNotEachInTurn) {
  SimulatedStudy study({.ranks = 4, .runs = 23, .shards = 16, .handoff_bytes = 4000});
  study.complete_runs(0, 3);
  for (RankMachine& rank : study.ranks) rank.node().load_delay = 30s;
  const ShedWatch watch(study);
  study.ranks[1].cut_power();
  for (RunId run = 3; run < 23; ++run, study.world.run_for(1s)) study.launch(run);
  study.world.run_for(100s);
  EXPECT_THAT(watch.first_shed_at, SizeIs(1));
  EXPECT_THAT(study.query().manifest, SizeIs(23));
}

}  // namespace
}  // namespace quorra::simulated
