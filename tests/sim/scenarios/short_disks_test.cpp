// A rank that is short of disk stays up and serves its maps, and room anywhere frees the study.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::SizeIs;

void await_disks_named(SimulatedStudy& study) {
  study.await("the disks to be named",
              [&] { return study.complaint().find("room on the disks") != std::string::npos; });
}

void expect_ranks_stay_up(SimulatedStudy& study) {
  for (int second = 0; second < 60; ++second) {
    study.world.run_for(1s);
    for (RankMachine& rank : study.ranks) ASSERT_TRUE(rank.node().running());
  }
}

TEST(ShortDisks, SpentQuotaLeavesMapsEvenAfterARestart) {
  SimulatedStudy study({.ranks = 2, .disk_reserve = 20'000, .disk_spare = 4000});
  study.complete_runs(0, 3);
  study.world.run_for(10s);
  for (RankMachine& rank : study.ranks) rank.disk().quota = rank.disk().used_bytes();
  Solver& solver = study.launch(3);
  await_disks_named(study);
  expect_ranks_stay_up(study);
  for (RankMachine& rank : study.ranks) {
    rank.node().kill();
    rank.start();
  }
  EXPECT_THAT(study.query().manifest, SizeIs(3));

  for (RankMachine& rank : study.ranks) rank.disk().quota = UINT64_MAX;
  study.finish(solver);
  study.complete_runs(4, 10);
  study.await_rest();
}

TEST(ShortDisks, RanksStartWithoutAByteToSpareAndAreNamed) {
  SimulatedStudy study({.ranks = 3});
  study.complete_runs(0, 3);
  for (RankMachine& rank : study.ranks) {
    rank.disk().quota = 0;
    rank.node().kill();
    rank.start();
  }
  await_disks_named(study);
  expect_ranks_stay_up(study);

  for (RankMachine& rank : study.ranks) rank.disk().quota = UINT64_MAX;
  study.complete_runs(3, 10);
  study.cut_all_power();
  study.start_all();
  EXPECT_THAT(study.query().manifest, SizeIs(10));
}

TEST(ShortDisks, ShardsThatAreSeveralEpochsLateCanBeRead) {
  constexpr uint64_t kReserve = 20'000;
  SimulatedStudy study({.ranks = 3, .disk_reserve = kReserve, .rank_timeout = 20s});
  study.complete_runs(0, 3);
  study.ranks[0].node().pause();
  study.complete_runs(3, 6);
  for (RankMachine& rank : study.ranks) {
    rank.disk().capacity = rank.disk().used_bytes() + kReserve / 2;
    rank.node().kill();
    rank.start();
  }
  EXPECT_THAT(study.query().manifest, SizeIs(6));

  for (RankMachine& rank : study.ranks) rank.disk().capacity = UINT64_MAX;
  study.complete_runs(6, 10);
  study.await_rest();
}

TEST(ShortDisks, NewRanksFreeTheStudy) {
  constexpr uint64_t kReserve = 200'000;
  SimulatedStudy study({.ranks = 3, .disk_reserve = kReserve});
  study.complete_runs(0, 3);
  for (RankMachine& rank : study.ranks) rank.disk().capacity = kReserve / 2;
  study.world.run_for(10s);
  Solver& solver = study.launch(3);
  await_disks_named(study);

  study.add_rank();
  study.add_rank();
  study.finish(solver);
  study.complete_runs(4, 10);
}

}  // namespace
}  // namespace quorra::simulated
