// Ranks budget their disks by the bytes that they have measured, or that a peer has reported.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

// Its logs are far smaller than its disks, but 128 of them would not be.
Shape counted_study(uint64_t seed) {
  return {.seed = seed,
          .runs = 400,
          .shard_cells = 256,
          .binned = 1,
          .error_in_units = {50},
          .runs_worth_a_state = 128,
          .disk_reserve = 20'000,
          .checkpoint_log_ratio = 0.25};
}

TEST(MeasuredDisk, ARepairEndsThoughItsDownloadsMustBeginAgain) {
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    SimulatedStudy study(counted_study(seed));
    study.complete_runs(0, 40);
    study.await("a count of every log", [&] {
      return std::ranges::all_of(study.status().ranks,
                                 [](const auto& rank) { return rank.stats.checkpoints >= 2; });
    });
    study.complete_runs(40, 60);
    for (RankMachine& rank : study.ranks) rank.disk().capacity = 3 * rank.disk().used_bytes();

    size_t held_up = 0;
    study.fabric.tamper = [&](Bytes& head) {
      if (!std::holds_alternative<wire::CheckpointPart>(decode<wire::Message>(head))) return;
      head = encode(wire::Message(wire::Alive{}));
      ++held_up;
    };
    study.ranks[2].destroy();
    study.await("a download", [&] { return held_up > 0; });
    study.world.run_for(2s);  // in which the logs arrive
    study.fabric.tamper = nullptr;
    seed == 1 ? study.ranks[0].start() : study.fabric.reset_links(study.ranks[0].node());
    study.await("the repair to end", [&] { return study.status().fully_replicated; });
    study.complete_runs(60, 64);
    EXPECT_THAT(study.query().manifest, testing::SizeIs(64));
  }
}

// Every run floods the first shard alone, which is then far larger than the reserve.
Shape river_study(uint64_t seed) {
  return {.seed = seed,
          .runs = 400,
          .shard_cells = 2048,
          .river = true,
          .binned = 1,
          .error_in_units = {10},
          .runs_worth_a_state = 16,
          .disk_reserve = 20'000,
          .checkpoint_log_ratio = 2};
}

uint64_t bytes_written(SimulatedStudy& study) {
  uint64_t bytes = 0;
  for (const auto& rank : study.status().ranks) bytes += rank.stats.bytes_written;
  return bytes;
}

// The disks have room for two checkpoints and a short log, but not for a log of the usual length.
TEST(MeasuredDisk, ABusyShardIsCountedWhileThereIsRoomTo) {
  Shape shape = river_study(1);
  shape.ranks = 2, shape.handoff_bytes = 0;
  SimulatedStudy study(shape);
  for (RankMachine& rank : study.ranks) rank.disk().capacity = 700'000;
  study.complete_runs(0, shape.runs);
  EXPECT_THAT(study.query().manifest, testing::SizeIs(shape.runs));
}

// Its runs are too few for a count, so a disk needs room for little more than their log.
TEST(MeasuredDisk, NoRoomIsKeptForAFirstCountThatIsNotDue) {
  Shape shape = river_study(1);
  shape.runs = 100, shape.runs_worth_a_state = 128;
  SimulatedStudy study(shape);
  study.complete_runs(0, 50);
  uint64_t fullest = 0;
  for (RankMachine& rank : study.ranks) fullest = std::max(fullest, rank.disk().used_bytes());
  for (RankMachine& rank : study.ranks) rank.disk().capacity = fullest * 5 / 2;
  study.world.run_for(6s);
  study.complete_runs(50, 90);
  study.ranks[0].cut_power();
  study.complete_runs(90, 100);
  study.await("the repair to end", [&] { return study.status().fully_replicated; });
  EXPECT_THAT(study.query().manifest, testing::SizeIs(100));
}

TEST(MeasuredDisk, AStudyThatWaitsForRoomBeginsNoCopyOfItsBusyShardThatCannotFit) {
  SimulatedStudy study(river_study(1));
  study.complete_runs(0, 100);
  study.world.run_for(30s);
  const uint64_t before = bytes_written(study);
  uint64_t fullest = 0;
  for (RankMachine& rank : study.ranks) fullest = std::max(fullest, rank.disk().used_bytes());
  // The rank that lacks the river has room for most of it.
  for (RankMachine& rank : study.ranks)
    rank.disk().capacity = std::max(rank.disk().used_bytes() + 15'000, fullest * 4 / 5);
  study.world.run_for(6s);
  Solver& solver = study.launch(100);
  study.world.run_for(60s);
  EXPECT_LT(bytes_written(study) - before, fullest / 4);

  for (RankMachine& rank : study.ranks) rank.disk().capacity = UINT64_MAX;
  EXPECT_TRUE(study.finish(solver).counted);
  study.await_rest();
}

TEST(MeasuredDisk, NoLogIsCountedIntoACheckpointWhoseTableAloneIsLarger) {
  Shape shape = river_study(1);
  shape.runs = 256, shape.shards = 3, shape.scenarios = 256, shape.steps = 8;
  shape.shard_cells = 16 * 1024, shape.ranks = shape.replicas = 1;
  SimulatedStudy study(shape);
  study.complete_runs(0, 8);
  study.world.run_for(30s);  // an idle rank counts its logs
  for (const std::string& name : study.ranks[0].disk().list())
    EXPECT_FALSE(name.ends_with(".checkpoint") && !name.starts_with("shard-0-")) << name;
}

TEST(MeasuredDisk, SmallRunsAreHandedOffAfterOneThatWasTooLarge) {
  Shape shape = river_study(1);
  shape.river = false, shape.uneven = true, shape.error_in_units = {1e-4};
  shape.handoff_bytes = 15'000;  // every fifth run has more than that in one shard
  shape.rank_timeout = 1min;
  SimulatedStudy study(shape);
  study.complete_runs(1, 3);
  for (const RunId run : {5, 6}) {
    study.world.run_for(5min);  // until it has its shards back
    study.ranks[1].node().pause();
    Solver& solver = study.launch(run);
    study.world.run_for(3s);
    EXPECT_EQ(solver.counted(), run == 6);
    EXPECT_EQ(study.keepers().empty(), run == 5);
    study.ranks[1].node().resume();
    study.finish(solver);
    study.await_rest();
  }
}

TEST(MeasuredDisk, ABusyShardCanBeReadThoughNoDiskHasRoomForItsLateRecords) {
  Shape shape = river_study(1);
  shape.shards = 24, shape.record_bytes = 200'000;  // which is for 40 runs, or 5 in each primary
  SimulatedStudy study(shape);
  study.complete_runs(0, 2);
  study.ranks[0].node().commit_disk_delay = 3s;
  for (RankMachine& rank : study.ranks) rank.node().copy_delay = 20s;
  study.ranks[0].disk().capacity = study.ranks[0].disk().used_bytes() + 15'000;
  study.ranks[0].start();
  study.complete_runs(2, 22);
  for (RankMachine& rank : study.ranks) rank.disk().capacity = rank.disk().used_bytes() + 15'000;
  study.ranks[0].node().commit_disk_delay = {};
  EXPECT_THAT(study.query().manifest, testing::SizeIs(22));
}

}  // namespace
}  // namespace quorra::simulated
