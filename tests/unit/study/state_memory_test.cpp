#include "study/state_memory.h"

#include <gtest/gtest.h>

namespace quorra::study {
namespace {

Layout layout_of(uint64_t cells, uint32_t steps, uint32_t ranks) {
  Layout layout{.cells = cells, .steps = steps, .fields = {{"depth"}}};
  layout.estimator.planned_runs = 4000;
  layout.cut_into_shards(ranks);
  return layout;
}

TEST(EpochCap, AnEpochOfLockgateEndsWithTheWarmUpAndLaterGrowsWithTheRunCount) {
  const Layout lockgate = layout_of(8'000'000, 120, 48);
  const EpochCap cap(lockgate);
  EXPECT_EQ(cap.most_runs_after(0), 33);
  EXPECT_EQ(cap.most_runs_after(32), 1);
  for (uint32_t runs = 100; runs < 4000; runs += 37) {
    EXPECT_GE(cap.most_runs_after(runs), runs / 64) << runs;
    EXPECT_LE(cap.most_runs_after(runs), runs / 32) << runs;
  }
}

TEST(EpochCap, ASingleLargeStepEndsItsEpochsAtItsRounds) {
  const Layout layout = layout_of(100'000'000, 1, 2);
  const auto estimator = make_estimator(layout.estimator, estimator::Precision::kFloat32);
  EXPECT_EQ(EpochCap(layout).most_runs_after(1000), estimator->next_round(0, 1000) - 1000);
}

TEST(EpochCap, ASmallStateIsNotCapped) {
  const Layout layout = layout_of(250'000, 20, 4);
  EXPECT_EQ(EpochCap(layout).most_runs_after(30), SIZE_MAX);
}

}  // namespace
}  // namespace quorra::study
