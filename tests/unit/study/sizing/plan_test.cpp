#include "study/sizing/plan.h"

#include <gtest/gtest.h>

#include "estimator/stated/promise.h"
#include "study/log_limits.h"
#include "study/state_memory.h"

namespace quorra::study {
namespace {

// Lockgate, with a stated error.
constexpr uint32_t kRanks = 48;
constexpr Needs kNeeds{
    .run = 3.84e9, .state = 250e9, .staging = 1.15e12, .log = 3.6e12, .shards = 768};

TEST(DiskOfRank, LogsAreAsLongAsUsualIfThereIsRoom) {
  EXPECT_EQ(disk_of_rank({}, kNeeds, kRanks, 100e9).log_ratio, kUsualLogRatio);
}

TEST(DiskOfRank, ASmallerDiskStillHoldsHandoffsAndItsPartOfADeadRanksShards) {
  for (const double room : {20e9, 24e9, 30e9}) {
    const RankDisk disk = disk_of_rank({}, kNeeds, kRanks, room);
    EXPECT_LT(disk.log_ratio, kUsualLogRatio);
    EXPECT_GT(disk.handoffs, 4 * kNeeds.run / kRanks);
    const double files = shard_files_of_rank({}, kNeeds, kRanks - 1, disk.log_ratio);
    EXPECT_LE(files + disk.handoffs + 2 * disk.reserve, room);
  }
}

TEST(DiskOfRank, HandoffsOfBinnedFieldsMayHaveWhatTheShardsLeave) {
  constexpr Needs kBinned{.run = 1e9,
                          .staging = 3e11,
                          .log = 4e12,
                          .shards = 48,
                          .only_on_disk = 4e11,
                          .logged_as_sent = 1e9};
  const Study study{.runs = {.count = 4000, .concurrency = 300}};
  const RankDisk disk = disk_of_rank(study, kBinned, 3, 1e12);
  EXPECT_EQ(disk.handoffs, 5e11);
  EXPECT_LT(disk.usual_handoffs, 1e10) << "or the rank would always be short of disk";
  EXPECT_EQ(disk_of_rank(study, kBinned, 3, 2e11, {1e10}).handoffs, 1e11) << "whatever was planned";
  EXPECT_EQ(disk_of_rank(study, kBinned, 3, 2e11, {1e10}).log_ratio, kUsualLogRatio);
  EXPECT_LT(disk_of_rank(study, kBinned, 3, 2e11, {8e10}).handoffs, 2e10);
  EXPECT_LT(disk_of_rank(study, kBinned, 3, 2e11, {8e10}).log_ratio, kUsualLogRatio);

  const RankDisk estimated = disk_of_rank({}, kNeeds, kRanks, 1e12);
  EXPECT_EQ(estimated.handoffs, estimated.usual_handoffs);
}

TEST(DiskOfRank, WhatTheStudyFileSaysStands) {
  const Study study{.server = {.handoff_disk = 1000, .checkpoint_log_ratio = 3}};
  const RankDisk disk = disk_of_rank(study, kNeeds, kRanks, 24e9);
  EXPECT_EQ(disk.log_ratio, 3);
  EXPECT_EQ(disk.handoffs, 1000);
}

TEST(DiskOfRank, CheckpointsHaveRoomForThePlannedOverflow) {
  Study study;
  study.places = {{"mesh", 1'000'000}};
  study.fields.emplace_back().steps = 10;
  study.estimator.planned_runs = study.runs.count = 4000;
  estimator::state_error(study.estimator, 1);
  study.runs.concurrency = 1;
  study.server.ranks = study.server.replicas = 2;
  const Layout layout = study.fresh_layout();
  const Needs needs = needs_of(study, layout);
  const double checkpoints = needs.state + beyond_slots(layout, 4000).overflow;

  EXPECT_GT(shard_files_of_rank(study, needs, 2, kLeastLogRatio),
            checkpoints + kLeastLogRatio / 2 * needs.state);
  EXPECT_GE(disk_of_rank(study, needs, 2, 1e6).reserve + 1, checkpoints / needs.shards);
}

TEST(CheckDisk, RefusesOnlyADiskThatIsTooSmallForTheShortestLogs) {
  EXPECT_NO_THROW(check_disk({}, kNeeds, {.free_disk = 18e9}, {1, kRanks}));
  EXPECT_THROW(check_disk({}, kNeeds, {.free_disk = 12e9}, {1, kRanks}), UserError);
}

TEST(CheckDisk, KeptValuesNeedRoomAtTheStartAndForAnExtension) {
  Study study;
  study.places = {{"mesh", 1'000'000}};
  study.fields.emplace_back().keep_values = true;
  study.fields[0].steps = 1;
  study.estimator.planned_runs = study.runs.count = 10'000;
  study.server.ranks = 4;
  const auto check = [&](uint32_t runs_before, double free_disk) {  // two replicas come to 80 GB
    check_room_for_kept_values(study, study.fresh_layout(), runs_before, {.free_disk = free_disk},
                               {4, 4});
  };
  EXPECT_NO_THROW(check(0, 85e9));
  EXPECT_THROW(check(0, 79e9), UserError);
  EXPECT_NO_THROW(check(9000, 9e9));
  EXPECT_THROW(check(9000, 7e9), UserError);
  EXPECT_NO_THROW(check(10'000, 0));
}

}  // namespace
}  // namespace quorra::study
