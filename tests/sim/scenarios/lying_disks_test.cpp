// Every disk gives wrong sizes, listings or answers to `open` for a while, as a shared file system
// may. No byte of any file is wrong.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include "sim/known_issue.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using Lie = SimulatedDisk::Lie;
using testing::IsEmpty;
using testing::SizeIs;

void tell(SimulatedStudy& study, const Lie& lie) {
  for (RankMachine& rank : study.ranks) rank.disk().lie = lie;
}

std::vector<uint64_t> processes_of(const SimulatedStudy& study) {
  std::vector<uint64_t> processes;
  for (const RankMachine& rank : study.ranks) processes.push_back(rank.node().process());
  return processes;
}

void reboot(SimulatedStudy& study) {
  study.cut_all_power();
  study.etcd.forget_everything();
  study.start_all();
}

Shape shape_for(uint64_t seed) {
  Shape shape{.seed = seed, .ranks = 4, .runs = 20, .keep_values = seed % 2 == 0};
  shape.checkpoint_log_ratio = seed < 3 ? 2.5 : 0.5;
  shape.rank_timeout = 60s;
  return shape;
}

// The last run is only in handoffs, for the shards of one rank.
void count_thirteen_runs(SimulatedStudy& study) {
  study.complete_runs(0, 12);
  study.ranks[1].node().pause();
  study.complete_runs(12, 13);
  ASSERT_THAT(study.keepers(), testing::Not(IsEmpty()));
}

class LyingDisks : public testing::TestWithParam<Lie::Kind> {};

TEST_P(LyingDisks, RanksThatStartedMeanwhileServeEveryRunWithoutAnotherStart) {
  for (const char* prefix : {"shard-", "handoff-"}) {
    for (uint64_t seed = 0; seed < 6; ++seed) {
      SCOPED_TRACE(fmt::format("{}*, seed {}", prefix, seed));
      SimulatedStudy study(shape_for(seed));
      count_thirteen_runs(study);
      tell(study, {GetParam(), prefix, seed == 5 ? 0.5 : 1, seed});
      reboot(study);
      study.world.run_for(10s);
      const std::vector<uint64_t> processes = processes_of(study);
      tell(study, {});
      EXPECT_THAT(study.query().manifest, SizeIs(13));
      study.complete_runs(13, 14);
      study.await_rest();
      EXPECT_EQ(processes_of(study), processes);
    }
  }
}

TEST_P(LyingDisks, NoNumberOfStartsMeanwhileCostsARun) {
  for (const char* prefix : {"marks", ""}) {
    for (uint64_t seed = 0; seed < 4; ++seed) {
      SCOPED_TRACE(fmt::format("{}*, seed {}", prefix, seed));
      SimulatedStudy study(shape_for(seed));
      count_thirteen_runs(study);
      for (uint64_t start = 0; start < 3; ++start) {
        tell(study, {GetParam(), prefix, 1, seed * (start + 1)});
        reboot(study);
        study.world.run_for(5s);
      }
      tell(study, {});
      EXPECT_THAT(study.query().manifest, SizeIs(13));
      study.await_rest();
    }
  }
}

TEST_P(LyingDisks, RunsThatCountMeanwhileSurviveAPowerCut) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SimulatedStudy study(shape_for(seed));
    study.complete_runs(0, 4);
    tell(study, {GetParam(), "shard-", 0.3, seed});
    study.complete_runs(4, 20);
    tell(study, {});
    reboot(study);
    EXPECT_THAT(study.query().manifest, SizeIs(20)) << "seed " << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(EveryWay, LyingDisks, testing::ValuesIn(Lie::kKinds));

void start_with_older_sizes_of_the_ledger(bool disks_are_full) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    SimulatedStudy study({.seed = seed, .ranks = 3, .runs = 20});
    study.complete_runs(0, 12);
    for (RankMachine& rank : study.ranks) {
      if (disks_are_full) rank.disk().quota = rank.disk().used_bytes();
    }
    tell(study, {Lie::kOlderSize, "marks", 1, seed});
    reboot(study);
    study.world.run_for(10s);
    tell(study, {});
    for (RankMachine& rank : study.ranks) rank.disk().quota = UINT64_MAX;
    reboot(study);
    EXPECT_THAT(study.query().manifest, SizeIs(12)) << "seed " << seed;
  }
}

TEST(InheritedFiles, ALedgerThatSeemsShortOutlivesAStart) {
  start_with_older_sizes_of_the_ledger(false);
}

TEST(InheritedFiles, ALedgerThatSeemsShortOutlivesAStartOnWhollyFullDisks) {
  known_issue("without a spare file, a start appends at the end that it sees", "no maps",
              [] { start_with_older_sizes_of_the_ledger(true); });
}

TEST(InheritedFiles, HandoffsThatCouldNotBeReadOutliveAnyLieThatFollows) {
  for (const bool restarts : {true, false}) {
    for (const Lie::Kind kind : {Lie::kRefused, Lie::kEmpty}) {
      SimulatedStudy study(shape_for(1));
      count_thirteen_runs(study);
      for (RankMachine& rank : study.ranks) {
        rank.disk().misreading = SimulatedDisk::Misreading::kError;
        rank.disk().misread_prefix = "handoff-";
      }
      if (restarts) reboot(study);
      study.world.run_for(10s);
      tell(study, {kind, "handoff-"});
      study.world.run_for(3s);
      for (RankMachine& rank : study.ranks) rank.disk().misreading = {};
      tell(study, {});
      reboot(study);
      EXPECT_THAT(study.query().manifest, SizeIs(13));
    }
  }
}

// The rank can catch up only in the room of needless files that it started with, and would rather
// keep those until it has.
TEST(InheritedFiles, AFullDiskDoesNotWaitForThemForEver) {
  SimulatedStudy study(
      {.ranks = 2, .runs = 40, .disk_reserve = 20'000, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 20);
  study.query();
  study.await_rest();
  RankMachine& full = study.ranks[1];
  SimulatedDisk::Image older = full.disk().image();
  study.complete_runs(20, 22);
  const auto checkpoint = std::ranges::find_if(
      older, [](const auto& file) { return file.first.ends_with(".checkpoint"); });
  ASSERT_TRUE(checkpoint != older.end());
  const auto [name, contents] = *checkpoint;
  for (size_t bytes = 0; bytes < 200'000; bytes += contents.size())
    older[fmt::format("{}-9{}.checkpoint", name.substr(0, name.rfind('-')), bytes)] = contents;
  study.checker.harm(full);
  full.swap_disk(older);
  full.disk().capacity = full.disk().used_bytes() + 15'000;
  full.start();
  study.complete_runs(22, 24);
  EXPECT_THAT(study.query().manifest, SizeIs(24));
  study.await_rest();
}

TEST(InheritedFiles, ARankThatKeepsRestartingWithoutALeaderDoesNotPileUpLedgers) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 3);
  study.cut_all_power();
  RankMachine& rank = study.ranks[0];
  for (int start = 0; start < 10; ++start) {
    rank.start();
    study.world.run_for(2s);
  }
  EXPECT_THAT(rank.disk().names(), testing::Contains(testing::StartsWith("marks")).Times(2));
  reboot(study);
  EXPECT_THAT(study.query().manifest, SizeIs(3));
}

TEST(InheritedFiles, ADamagedHandoffDoesNotHoldUpADrainWhileALongRunGoesOn) {
  SimulatedStudy study(shape_for(1));
  count_thirteen_runs(study);
  study.start_run(19, 1);
  RankMachine& keeper = *study.keepers().front();
  study.checker.harm(keeper);
  for (const std::string& name : keeper.disk().names()) {
    if (name.starts_with("handoff-")) keeper.disk().make_unreadable(name);
  }
  keeper.start();
  study.ranks[1].node().resume();
  study.submit({protocol::Drain{keeper.name()}});
  study.await(
      "the rank to retire", [&] { return keeper.retired(); }, 20s);
}

}  // namespace
}  // namespace quorra::simulated
