// Every run counts exactly once, whole or not at all.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

TEST(Commit, RunKilledHalfwayLeavesNoTraceAfterServerRestart) {
  SimulatedStudy study({.ranks = 3, .steps = 120});
  study.complete_runs(1, 2);
  const Snapshot before = study.query();

  study.start_run(2, 60).kill();
  study.ranks[1].cut_power();
  study.ranks[1].start();
  study.world.run_for(2 * study.shape.silence_timeout);

  const Snapshot after = study.query();
  EXPECT_THAT(after.manifest, ElementsAre(1));
  EXPECT_EQ(after.maps, before.maps);
  EXPECT_EQ(study.state_of(2), protocol::RunState::kWaiting);
}

TEST(Commit, RetryCountsWithNoneOfTheDeadAttemptsSteps) {
  SimulatedStudy study({});
  study.start_run(0, 2).kill();
  study.complete_runs(0, 1);
  EXPECT_THAT(study.query().manifest, ElementsAre(0));  // and the checker compares the bits
}

TEST(Commit, RetryThatArrivesDuringATakeoverIsNotTakenForADuplicate) {
  SimulatedStudy study({.coordinators = 1});
  study.start_run(0, 1).kill();
  study.cut_all_power();
  study.coordinators[0].start();
  Solver& retry = study.launch(0);
  study.world.run_for(5s);
  study.start_all();
  EXPECT_TRUE(study.finish(retry).counted) << retry.outcome()->reason;
}

TEST(Commit, SecondSolverForOneRunIsRefused) {
  SimulatedStudy study({});
  Solver& first = study.start_run(0, 1);
  EXPECT_THAT(study.finish(study.launch(0)).reason, HasSubstr("still running"));
  EXPECT_TRUE(study.finish(first).counted);
  EXPECT_THAT(study.finish(study.launch(0)).reason, HasSubstr("already in the manifest"));
  EXPECT_THAT(study.query().manifest, ElementsAre(0));
}

TEST(Commit, FencedSolverThatWakesCannotCount) {
  SimulatedStudy study({});
  Solver& sleeper = study.start_run(0, 2);
  study.checker.excuse(sleeper.token());
  sleeper.node().pause();
  study.world.run_for(2 * study.shape.silence_timeout);
  study.complete_runs(0, 1);

  sleeper.node().resume();
  EXPECT_FALSE(study.finish(sleeper).counted);
  EXPECT_THAT(study.query().manifest, ElementsAre(0));
}

TEST(Commit, WaveOfRunsPassesThroughStagingForOne) {
  SimulatedStudy study({.ranks = 4, .runs = 40, .staged_runs = 1});
  for (RunId run = 0; run < 40; ++run) study.launch(run, {.senders = 3});
  for (Solver& solver : study.solvers) EXPECT_TRUE(study.finish(solver).counted);
  EXPECT_THAT(study.query().manifest, SizeIs(40));
}

TEST(Commit, UnbufferedRunIsNeverEvictedForOthers) {
  SimulatedStudy study({.staged_runs = 2});
  Solver& big = study.start_run(0, 2, {.unbuffered = true});
  study.complete_runs(1, 8);
  EXPECT_TRUE(study.finish(big).counted);
}

TEST(Commit, UnbufferedRunLostToAServerIsRunAgainAtNoCost) {
  SimulatedStudy study({.steps = 6});
  Solver& big = study.start_run(0, 5, {.unbuffered = true});
  study.ranks[0].start();
  EXPECT_FALSE(study.finish(big).counted);
  study.submit({}, [](const protocol::LedgerState& ledger) {
    EXPECT_FALSE(ledger.attempts_at(0)[0].counts);
  });
  study.complete_runs(0, 1);
}

uint64_t shard_file_bytes(const RankMachine& rank) {
  uint64_t bytes = 0;
  for (const auto& [name, contents] : rank.disk().image()) {
    if (name.starts_with("shard-")) bytes += contents.size();
  }
  return bytes;
}

TEST(Commit, DiskUseDoesNotGrowWithTheRunCount) {
  SimulatedStudy study({.runs = 400, .estimator = estimator::EstimatorKind::kCompact});
  study.complete_runs(0, 400);
  study.await_rest();
}

// The delay is fixed, since drawn ones can add up to any wait. With a third rank shards move, and
// have extra copies meanwhile, so the disk is measured for each copy.
TEST(Commit, CheckpointsThatFallBehindHoldUpCommitsAndNeverFillTheDisk) {
  const auto peak_bytes = [](uint32_t ranks, Duration delay) {
    SimulatedStudy study(
        {.ranks = ranks, .runs = 400, .estimator = estimator::EstimatorKind::kCompact});
    for (RankMachine& rank : study.ranks) rank.node().background_delay = delay;
    uint64_t peak = 0;
    for (RunId run = 0; run < 400; ++run) {
      study.complete_runs(run, run + 1);
      uint64_t bytes = 0;
      for (const RankMachine& rank : study.ranks) bytes += shard_file_bytes(rank);
      peak = std::max(peak, bytes / copies_on_disk(study));
    }
    return peak;
  };
  EXPECT_LT(peak_bytes(2, 3s), 1.6 * peak_bytes(2, 0s));
  EXPECT_LT(peak_bytes(3, 3s), 2 * peak_bytes(3, 0s));
}

TEST(Commit, BackupWithASmallerDiskGetsCheckpointsAsOftenAsItNeeds) {
  const auto bytes_of_small_rank = [](double ratio_of_other) {
    SimulatedStudy study({.ranks = 2, .runs = 200, .checkpoint_log_ratio = ratio_of_other});
    RankMachine& small = study.ranks.front();
    small.checkpoint_log_ratio = 0.25;
    small.node().kill();
    small.start();
    study.complete_runs(0, 200);
    study.world.run_for(5s);
    return shard_file_bytes(small);
  };
  EXPECT_LT(bytes_of_small_rank(1e6), 1.5 * bytes_of_small_rank(0.25));
}

// Each disk has room for its own four copies with short logs, and not for a dead rank's two more.
TEST(Commit, RanksWithoutRoomForADeadRanksShardsStayInTheStudy) {
  SimulatedStudy study({.runs = 60, .handoff_bytes = 1, .checkpoint_log_ratio = 0.25});
  study.complete_runs(0, 50);
  study.world.run_for(5s);
  for (RankMachine& rank : study.ranks) {
    rank.disk_reserve = shard_file_bytes(rank) / 6;
    rank.disk().capacity = rank.disk().used_bytes() + shard_file_bytes(rank) / 3;
    rank.node().kill();
    rank.start();
  }
  study.world.run_for(5s);
  study.ranks[0].node().kill();
  for (int second = 0; second < 90; ++second) {
    study.world.run_for(1s);
    ASSERT_TRUE(study.ranks[1].node().running() && study.ranks[2].node().running());
  }
  EXPECT_TRUE(study.try_read(study.try_view(5s, 60s).value()));

  study.ranks[0].start();
  for (RankMachine& rank : study.ranks) rank.disk().capacity = UINT64_MAX;
  study.complete_runs(50, 60);
}

// No rank fails, so each can still be read, and can supply its shards to a new one.
TEST(Commit, StudyThatOutgrowsEveryDiskWaitsAndSaysSo) {
  for (const uint32_t ranks : {1, 2, 3}) {
    constexpr uint64_t kReserve = 20'000;
    SimulatedStudy study(
        {.ranks = ranks, .replicas = std::min(ranks, 2u), .disk_reserve = kReserve});
    study.complete_runs(0, 3);
    for (RankMachine& rank : study.ranks)
      rank.disk().capacity = rank.disk().used_bytes() + kReserve / 2;
    study.world.run_for(10s);

    Solver& solver = study.launch(3);
    study.await("the disks to be named",
                [&] { return study.complaint().find("room on the disks") != std::string::npos; });
    for (int second = 0; second < 120; ++second) {
      study.world.run_for(1s);
      for (RankMachine& rank : study.ranks) ASSERT_TRUE(rank.node().running());
    }
    EXPECT_THAT(study.complaint(), HasSubstr("room on the disks"));
    for (RankMachine& rank : study.ranks) {
      rank.node().kill();
      rank.start();
    }
    EXPECT_THAT(study.query().manifest, SizeIs(3));

    for (RankMachine& rank : study.ranks) rank.disk().capacity = UINT64_MAX;
    study.finish(solver);
    study.complete_runs(4, 10);
  }
}

TEST(Commit, RankThatWasStartedOnAFullDiskTakesCopiesOnceThereIsRoom) {
  SimulatedStudy study({.ranks = 3, .runs = 60, .handoff_bytes = 1});
  study.complete_runs(0, 50);
  RankMachine& rank = study.ranks[1];
  rank.disk_reserve = 20'000;
  rank.disk().capacity = rank.disk().used_bytes() + *rank.disk_reserve;
  rank.node().kill();
  rank.start();
  study.world.run_for(5s);

  rank.disk().capacity = UINT64_MAX;
  study.ranks[0].destroy();
  study.complete_runs(50, 60);
  EXPECT_THAT(study.query().manifest, SizeIs(60));
  study.await_rest();
}

// As when another program suddenly takes most of the room.
TEST(Commit, BackupThatIsIntoItsReserveFetchesACheckpointAndSoMakesRoom) {
  for (const bool primary_too : {true, false}) {
    SimulatedStudy study(
        {.ranks = 2, .runs = 210, .shards = 1, .shard_cells = 64, .checkpoint_log_ratio = 1e6});
    study.complete_runs(0, 200);
    const RankName primary = Autopsy(study).ledger().appended().holders(0).front();
    for (RankMachine& rank : study.ranks) {
      if (rank.name() == primary && !primary_too) continue;
      rank.disk_reserve = rank.disk().used_bytes() / 2;
      rank.disk().capacity = rank.disk().used_bytes() + *rank.disk_reserve / 2;
      rank.node().kill();
      rank.start();
    }
    study.complete_runs(200, 210);
  }
}

TEST(Commit, RankThatIsShortOfDiskCheckpointsEarly) {
  const auto bytes_with = [](uint64_t capacity) {
    SimulatedStudy study({.ranks = 2, .runs = 200, .checkpoint_log_ratio = 1e6});
    RankMachine& rank = study.ranks.front();
    rank.disk().capacity = capacity;
    rank.node().kill();
    rank.start();
    study.complete_runs(0, 200);
    return shard_file_bytes(rank);
  };
  EXPECT_LT(bytes_with(Shape().handoff_bytes), bytes_with(UINT64_MAX) / 2);
}

TEST(Reading, PinGivesWayBeforeTheDiskIsFull) {
  SimulatedStudy study({.runs = 40, .checkpoint_log_ratio = 0.01});
  for (RankMachine& rank : study.ranks) {
    rank.disk().capacity = study.shape.handoff_bytes;
    rank.node().kill();
    rank.start();
  }
  study.complete_runs(0, 3);
  const View pinned = study.try_view(5s, 600s).value();
  for (RunId run = 3; run < 40; ++run) {
    study.complete_runs(run, run + 1);
    study.world.run_for(500ms);
  }
  EXPECT_FALSE(study.try_read(pinned));
  EXPECT_TRUE(study.try_read(study.try_view(5s, 60s).value()));
}

TEST(Reading, SnapshotInUseIsNotDisplacedByNewerOnesThatAreIdle) {
  SimulatedStudy study({.runs = 80, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 3);
  const View used = study.try_view(5s, 600s).value();
  const Snapshot before = study.try_read(used).value();

  for (RunId run = 3; run < 80; ++run) {
    study.complete_runs(run, run + 1);
    study.world.run_for(500ms);
    study.try_view(5s, 600s);
    study.leader()->call(
        [&](coordinator::Coordinator& leader) { leader.pin(used.epoch, 30s); });  // as a read does
  }
  EXPECT_EQ(study.try_read(used).value().maps, before.maps);
}

TEST(Reading, PinIsKeptHoweverManyOthersThereAre) {
  SimulatedStudy study({.runs = 340, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 3);
  const View pinned = study.try_view(5s, 1h).value();
  const Snapshot before = study.try_read(pinned).value();
  study.complete_runs(3, 340);
  study.world.run_for(5s);

  study.leader()->call([&](coordinator::Coordinator& leader) {
    for (Epoch epoch = 60; epoch <= 320; ++epoch) leader.pin(epoch, 1h);
  });
  study.world.run_for(5s);

  EXPECT_EQ(study.try_read(pinned).value().maps, before.maps);
}

TEST(Reading, ReadRenewsAPinInFullHoweverManyOthersThereAre) {
  SimulatedStudy study({.runs = 280, .shards = 3, .steps = 1, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 3);
  const View pinned = study.try_view(5s, 600s).value();
  const Snapshot before = study.try_read(pinned).value();
  study.complete_runs(3, 280);

  study.leader()->call([&](coordinator::Coordinator& leader) {
    for (Epoch epoch = 20; epoch < 276; ++epoch) leader.pin(epoch, 600s);
  });
  study.world.run_for(300s);
  study.leader()->call([&](coordinator::Coordinator& leader) { leader.pin(pinned.epoch, 1s); });
  study.world.run_for(500s);

  EXPECT_EQ(study.try_read(pinned).value().maps, before.maps);
}

// As when an export is suspended. Viewers meanwhile pin newer epochs, briefly.
TEST(Reading, PinThatNobodyRenewsOutlastsChangesOfLeaderAndThenEnds) {
  SimulatedStudy study({.coordinators = 3, .runs = 80, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 3);
  const View pinned = study.try_view(5s, 600s).value();
  const Snapshot before = study.try_read(pinned).value();

  for (RunId run = 3; run < 80; ++run) {
    if (run == 3 || run == 40) study.leader()->node().kill();
    study.complete_runs(run, run + 1);
    study.world.run_for(2s);
    study.try_view(5s, 30s);
  }
  const std::optional<Snapshot> after = study.try_read(pinned);
  ASSERT_TRUE(after);
  EXPECT_EQ(after->maps, before.maps);
  study.world.run_for(480s);
  EXPECT_FALSE(study.try_read(pinned));
}

TEST(Reading, PinnedEpochOutlivesCheckpointsUntilThePinEnds) {
  SimulatedStudy study({.runs = 40, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 3);
  const View unbuffered = study.try_view(5s, 60s).value();
  const Snapshot before = study.try_read(unbuffered).value();

  for (RunId run = 3; run < 40; ++run) {
    study.complete_runs(run, run + 1);
    study.world.run_for(500ms);
  }
  EXPECT_EQ(study.try_read(unbuffered).value().maps, before.maps);
  study.world.run_for(60s);
  EXPECT_FALSE(study.try_read(unbuffered));
}

}  // namespace
}  // namespace quorra::simulated
