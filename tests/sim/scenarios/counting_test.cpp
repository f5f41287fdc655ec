// A checkpoint of a binned field counts the log, which takes long. Runs should seldom wait for it.
#include <gtest/gtest.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

// First checkpoints fall due between 18 and 48 runs.
class SlowCounts : public testing::Test {
 protected:
  void slow_down(Duration delay) {
    for (RankMachine& rank : study.ranks) rank.node().background_delay = delay;
  }

  SimulatedStudy study{{.ranks = 2,
                        .runs = 100,
                        .shards = 16,
                        .binned = 1,
                        .runs_worth_a_state = 16,
                        .checkpoint_log_ratio = 2}};
};

TEST_F(SlowCounts, LogsGrowMeanwhileButNotWithoutEnd) {
  slow_down(1h);
  study.complete_runs(0, 56);
  for (RunId run = 56; run < 64; ++run) {
    study.launch(run);
    study.world.run_for(1s);
  }
  EXPECT_FALSE(study.solvers.back().counted());
}

TEST_F(SlowCounts, SeveralShardsAreCountedAtOnce) {
  slow_down(100s);
  study.complete_runs(0, 56);
  study.world.run_for(150s);
  for (const auto& rank : study.status().ranks) EXPECT_EQ(rank.stats.checkpoints, 2);
}

TEST_F(SlowCounts, AStopGivesThemUpAndLeavesNoDraft) {
  slow_down(100s);
  study.complete_runs(0, 56);
  for (RankMachine& rank : study.ranks) rank.interrupt();
  study.world.run_for(150s);
  for (const RankMachine& rank : study.ranks) {
    for (const auto& [name, contents] : rank.disk().image())
      EXPECT_FALSE(name.ends_with(".checkpoint")) << name;
  }
}

TEST_F(SlowCounts, LogsAreCountedOnceTheStudyIsIdleUnlessTheyAreShort) {
  const auto checkpoints = [&] { return study.status().ranks[0].stats.checkpoints; };
  study.complete_runs(0, 10);
  const Snapshot before = study.query();
  study.world.run_for(5s);
  EXPECT_EQ(checkpoints(), 0);
  study.world.run_for(15s);
  EXPECT_EQ(checkpoints(), 8);
  for (const RankMachine& rank : study.ranks) {
    const auto is_checkpoint = [](const auto& file) { return file.first.ends_with(".checkpoint"); };
    EXPECT_EQ(std::ranges::count_if(rank.disk().image(), is_checkpoint), 16);  // backups too
  }
  EXPECT_EQ(study.query().maps, before.maps);
  study.complete_runs(10, 11);
  study.world.run_for(20s);
  EXPECT_EQ(checkpoints(), 8);
}

TEST(SmallStaging, AnEpochDoesNotLingerForMoreRunsThanCanBeStaged) {
  Shape shape{.runs = 200, .staged_runs = 1000};
  shape.buffered_staging = 6 * shape.layout().run_bytes({0, 2});
  SimulatedStudy study(shape);
  study.complete_runs(0, 1);
  for (RunId run = 1; run < 200; ++run) {
    study.launch(run);
    if (run > 60) study.world.run_for(25ms);  // behind a crowd, which is worth a large batch
  }
  EXPECT_GT(std::ranges::count_if(study.solvers, &Solver::counted), 150);
}

TEST(LateShard, TakesManySmallRunsInAnEpochThoughItHasRoomForOneOfTheWorstSize) {
  Shape shape{.runs = 40, .shard_cells = 2048, .binned = 1, .error_in_units = {1e3}};
  shape.record_bytes = shape.layout().run_bytes({0, 6});
  SimulatedStudy study(shape);
  study.complete_runs(0, 4);
  const Epoch before = study.status().epoch;
  study.ranks[1].node().commit_disk_delay = 20s;
  for (RunId run = 4; run < 28; ++run) study.launch(run);
  study.await("every run", [&] { return std::ranges::all_of(study.solvers, &Solver::counted); });
  EXPECT_LE(study.status().epoch - before, 12);
}

}  // namespace
}  // namespace quorra::simulated
