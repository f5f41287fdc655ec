// Shards stay where a failure can do the least harm, and move only for a reason.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/shed_watch.h"
#include "sim/workload.h"

namespace quorra::simulated {
namespace {

using testing::IsEmpty;

// The checker holds a study at rest to an even spread.
TEST(Placement, BackupsAreSpreadAndShardsAreHomeAfterFaultUponFault) {
  SimulatedStudy study({.ranks = 6, .runs = 20, .shards = 60});
  for (RunId run = 0; run < 12; ++run) {
    study.complete_runs(run, run + 1);
    study.world.pick(study.ranks).kill();
    study.world.run_for(3s);
    study.start_all();
    study.world.run_for(study.world.around(20ms));  // often too short for the moves back
  }
  study.query();
  study.world.run_for(10s);
  study.await_rest();
  study.submit({}, [](const protocol::LedgerState& ledger) {
    for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
      EXPECT_EQ(ledger.holders(shard).front(), ledger.home(shard));
    }
  });
}

TEST(Placement, LoweringReplicasDropsTheExtraCopies) {
  SimulatedStudy study({.ranks = 4});
  const auto await_copies = [&](size_t each) {
    study.await("the copies to match",
                [&] { return copies_on_disk(study) == each * study.shape.shards; });
  };
  study.set_replicas(3);
  study.complete_runs(0, 2);
  await_copies(3);
  study.set_replicas(2);
  study.complete_runs(2, 4);
  await_copies(2);
}

// No job stalls, since a rank that stands still for seconds is rightly shed.
TEST(Placement, NewcomerTakesItsShareOfASaturatedStudyAndNobodyIsShed) {
  SimulatedStudy study(
      {.runs = 2000, .shards = 8, .estimator = estimator::EstimatorKind::kCompact});
  const auto slow_down = [](RankMachine& rank) {
    rank.node().work_time = 70ms;
    rank.node().work_stalls = false;
  };
  std::ranges::for_each(study.ranks, slow_down);
  const ShedWatch watch(study);
  const Workload workload(study, {.concurrency = 16, .step_time = 1ms, .claims = false});
  study.world.run_for(5s);
  slow_down(study.add_rank());
  study.await("its share", [&] { return study.leader()->health().ranks.back().primaries == 2; });
  EXPECT_LT(study.leader()->health().committed, 2000);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
}

// Each move takes as long to become known as among hundreds of ranks, and is ready in its own time.
TEST(Placement, RunsAreAcknowledgedBetweenTheMovesToManyNewcomers) {
  for (const bool stalls : {true, false}) {
    SimulatedStudy study({.ranks = 8, .runs = 40, .shards = 96, .steps = 1});
    study.complete_runs(0, 1);
    study.etcd.latency = 40ms;
    study.fabric.latency = 20ms;
    if (!stalls) study.world.stall_chance = 0;
    for (int newcomer = 0; newcomer < 16; ++newcomer)
      study.add_rank().node().load_delay = 150ms * newcomer;
    for (RunId run = 1; run < 8; ++run) {
      const Time began = study.world.now();
      study.complete_runs(run, run + 1);
      // One stall of etcd may last 1.6 s, so with those only the count below says anything.
      EXPECT_TRUE(stalls || study.world.now() - began < 2s) << "run " << run;
    }
    study.submit({}, [](const protocol::LedgerState& ledger) {
      uint64_t most_entries = 0;
      for (Epoch epoch = 2; epoch <= 8; ++epoch)
        most_entries = std::max(most_entries, ledger.at(epoch).index - ledger.at(epoch - 1).index);
      EXPECT_LE(most_entries, 16) << "between two commits";
    });
  }
}

TEST(Placement, NoRankIsShedWhenAllTakeTurnsToWaitForTheirCheckpoints) {
  SimulatedStudy study({.runs = 200, .estimator = estimator::EstimatorKind::kCompact});
  const ShedWatch watch(study);
  for (RankMachine& rank : study.ranks) rank.node().background_delay = 6s;
  study.complete_runs(0, 200);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
}

TEST(Placement, NoRankIsShedForLackingAShardThatNobodyHas) {
  SimulatedStudy study({.ranks = 5, .replicas = 1, .shards = 5});
  study.complete_runs(0, 2);
  const ShedWatch watch(study);
  study.checker.harm(study.ranks[0]);
  study.ranks[0].swap_disk({});
  study.start_all();
  study.world.run_for(20s);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
}

}  // namespace
}  // namespace quorra::simulated
