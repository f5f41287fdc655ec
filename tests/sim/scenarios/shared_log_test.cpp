// A rank's shards share its log, and yet none pays for another's damage or idleness.
#include <gmock/gmock.h>

#include "rank/shard_arithmetic.h"
#include "rank/store/segment_scan.h"
#include "rank/store/shared_files.h"
#include "sim/autopsy.h"
#include "sim/simulated_study.h"
#include "study/log_limits.h"

namespace quorra::simulated {
namespace {

using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

std::vector<std::string> shared_files(const RankMachine& rank) {
  std::vector<std::string> names = rank.disk().list();
  std::erase_if(names, std::not_fn(rank::SharedFiles::is_shared));
  return names;
}

double shard_bytes(const RankMachine& rank) {
  uint64_t bytes = 0;
  for (const auto& [name, contents] : rank.disk().image())
    bytes += name.starts_with("shard-") * contents.size();
  return double(bytes);
}

void stop(SimulatedStudy& study) {
  for (RankMachine& rank : study.ranks) rank.close(10s);
  study.cut_all_power();
}

TEST(SharedLog, DamageOnBothRanksIsRepairedFromEachOther) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedStudy study({.seed = seed, .ranks = 2});
    study.complete_runs(0, 8);
    const Snapshot before = study.query();
    study.await_rest();
    for (RankMachine& rank : study.ranks) {
      ASSERT_THAT(shared_files(rank), Not(IsEmpty()));
      study.checker.harm(rank);
      const std::string name = shared_files(rank).front();
      if (seed % 2 == 0) {
        rank.disk().spoil_a_block(name);
      } else {
        rank.disk().flip_bit(name);
      }
      ASSERT_FALSE(Autopsy(study).fully_replicated()) << "seed " << seed;
      study.await("the repair", [&] { return Autopsy(study).fully_replicated(); });
    }
    study.cut_all_power();
    study.start_all();
    EXPECT_EQ(study.query().maps, before.maps) << "seed " << seed;
  }
}

TEST(SharedLog, RankThatIsShortOfDiskSharesNothing) {
  SimulatedStudy study({.ranks = 2, .runs = 40});
  study.complete_runs(0, 8);
  RankMachine& rank = study.ranks[0];
  ASSERT_THAT(shared_files(rank), Not(IsEmpty()));
  rank.disk().capacity = study.shape.handoff_bytes / 2;
  study.world.run_for(10s);
  study.complete_runs(8, 40);
  EXPECT_THAT(study.query().manifest, SizeIs(40));
  study.await_rest();
  EXPECT_THAT(shared_files(rank), IsEmpty());
  EXPECT_THAT(shared_files(study.ranks[1]), Not(IsEmpty()));
}

TEST(SharedLog, FilesKeepToThePlanThroughManyCheckpoints) {
  constexpr ShardId kShards = 16;
  constexpr RunId kRuns = 800;
  SimulatedStudy study({.ranks = 2,
                        .runs = kRuns,
                        .shards = kShards,
                        .shard_cells = 512,
                        .steps = 1,
                        .estimator = estimator::EstimatorKind::kCompact,
                        .checkpoint_log_ratio = 2});
  const auto state = double(rank::ShardArithmetic(study.layout).state_bytes(0, kRuns));
  for (RunId run = 0; run < kRuns; run += 20) {
    study.complete_runs(run, run + 20);
    study.world.run_for(2s);
    ASSERT_THAT(shared_files(study.ranks[0]), Not(IsEmpty()));
    ASSERT_LE(shard_bytes(study.ranks[0]) / kShards / state, 1.05 + study::mean_log(2, kShards))
        << run;
  }
}

TEST(SharedLog, ShardWhoseLogHardlyGrowsDoesNotKeepTheOthersRecords) {
  SimulatedStudy study({.ranks = 2,
                        .runs = 400,
                        .shard_cells = 256,
                        .estimator = estimator::EstimatorKind::kCompact,
                        .idle_shard = true});
  const double shards = study.shape.shards;
  const auto state = double(rank::ShardArithmetic(study.layout).state_bytes(0, 400));
  for (RunId run = 0; run < 400; run += 50) {
    study.complete_runs(run, run + 50);
    EXPECT_THAT(study.query().manifest, SizeIs(run + 50));
    study.await_rest();
    study.world.run_for(2s);
    ASSERT_LE(shard_bytes(study.ranks[0]) / shards / state,
              1.05 + study::mean_log(study.shape.checkpoint_log_ratio, shards));
  }
}

TEST(Resuming, PowerMayFailAtAnyStepOfAStop) {
  // Some seeds have just had their checkpoints, and so stop in few steps.
  for (uint32_t steps = 0, crashes = 1, tries = 0; crashes > 0 || steps < 24;) {
    SimulatedStudy study({.seed = steps + 1 + 100 * tries,
                          .ranks = 2,
                          .runs = 40,
                          .estimator = estimator::EstimatorKind::kCompact,
                          .keep_values = true});
    study.complete_runs(0, 40);
    const Snapshot before = study.query();
    crashes = 0;
    for (RankMachine& rank : study.ranks) rank.disk().crash_after(steps, [&] { ++crashes; });
    stop(study);
    ASSERT_TRUE(Autopsy(study).fully_replicated()) << steps;
    study.start_all();
    ASSERT_EQ(study.query().maps, before.maps) << steps;
    tries = crashes > 0 || steps > 11 ? 0 : tries + 1;
    ASSERT_LT(tries, 4) << "the stop wrote no checkpoints";
    steps += tries == 0;
  }
}

// A stop gives every primary a checkpoint, and the backups then fetch them all.
TEST(Resuming, FilesKeepToThePlanThroughAStopAndAfterIt) {
  constexpr ShardId kShards = 32;
  for (const uint32_t ranks : {1, 2}) {
    SimulatedStudy study({.ranks = ranks,
                          .replicas = ranks,
                          .runs = 340,
                          .shards = kShards,
                          .shard_cells = 1024,
                          .steps = 1,
                          .estimator = estimator::EstimatorKind::kCompact,
                          .checkpoint_log_ratio = 2});
    const auto state = double(rank::ShardArithmetic(study.layout).state_bytes(0, 340));
    const double planned = kShards * (1.05 + study::mean_log(2, kShards)) + 3;
    SimulatedDisk& disk = study.ranks[0].disk();
    study.complete_runs(0, 300);
    study.world.run_for(2s);
    disk.quota = uint64_t(planned * state);
    stop(study);
    EXPECT_THAT(disk.list(), testing::Contains(rank::FileIndex::kName)) << ranks;

    disk.quota = UINT64_MAX;
    uint64_t peak = 0;
    study.start_all();
    const Time end = study.world.now() + 5s;
    study.await("five seconds", [&] {
      peak = std::max(peak, disk.used_bytes());
      return study.world.now() > end;
    });
    for (RunId run = 300; run < 340; ++run) {
      study.complete_runs(run, run + 1);
      peak = std::max(peak, disk.used_bytes());
    }
    EXPECT_LE(double(peak) / state, planned) << ranks;
  }
}

// No load will come upon this damage.
void let_backups_decay(SimulatedStudy& study, RankMachine& rank) {
  const auto primaries = Autopsy(study).ledger().appended().primaries().at(rank.name());
  study.checker.harm(rank);
  for (const std::string& name : rank.disk().list()) {
    if (!name.starts_with("shard-")) continue;
    const auto spoil_backups = [&](const rank::SegmentHeader& header, uint64_t offset) {
      if (std::ranges::count(primaries, header.label.shard) == 0)
        rank.disk().make_unreadable(name, offset, offset + 1);
      return rank::Interest::kSkip;
    };
    rank::scan_segments(rank.disk().open(name), name, kStudyId, spoil_backups);
  }
  ASSERT_FALSE(Autopsy(study).fully_replicated());
}

// Scrubbing alone would take longer, and begins its round again at every start.
TEST(Resuming, DecayDuringAStopIsSoonRepaired) {
  SimulatedStudy study({.ranks = 2, .runs = 20, .shards = 8, .shard_cells = 16384});
  study.complete_runs(0, 20);
  stop(study);
  ASSERT_GT(study.ranks[0].disk().used_bytes(), 20e6);
  let_backups_decay(study, study.ranks[0]);
  study.start_all();
  study.await(
      "the status to say so", [&] { return study.status().fully_replicated; }, 14s);
  EXPECT_TRUE(Autopsy(study).fully_replicated());
}

TEST(Resuming, MapsAndRunsDoNotWaitForCopiesToBeChecked) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 2);
  stop(study);
  for (RankMachine& rank : study.ranks) rank.node().background_delay = 10min;
  study.start_all();
  study.complete_runs(2, 4);
  EXPECT_EQ(study.query().manifest.size(), 4);
  study.await("the status to say why it waits", [&] { return study.status().checking; });
  EXPECT_FALSE(study.status().fully_replicated);
}

TEST(Resuming, ADrainedRankKeepsItsCopiesUntilThoseThatStayHaveBeenChecked) {
  SimulatedStudy study({.ranks = 2, .shards = 6});
  study.complete_runs(0, 2);
  stop(study);
  RankMachine& drained = study.ranks[0];
  study.ranks[1].node().background_delay = 30s;
  study.start_all();
  study.add_rank();
  study.submit({protocol::Drain{drained.name(), true}});
  bool was_checking = false;
  study.await(
      "the drain",
      [&] {
        const coordinator::Health status = study.status();
        was_checking |= status.checking && status.ranks[0].needed_copies > 0;
        return drained.retired() ||
               (!status.ranks.empty() &&
                status.ranks[0].state == coordinator::RankHealth::State::kRetired);
      },
      30min);
  EXPECT_TRUE(was_checking);
  EXPECT_TRUE(study.world.run_until([&] { return !study.status().checking; }, 1s));
}

}  // namespace
}  // namespace quorra::simulated
