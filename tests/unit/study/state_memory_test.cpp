#include "study/state_memory.h"

#include <gtest/gtest.h>

namespace quorra::study {
namespace {

using Manifest = std::vector<RunId>;

Layout layout_of(uint64_t cells, uint32_t steps, uint32_t ranks) {
  Layout layout{.places = {{.cells = cells}}, .fields = {{.steps = steps}}};
  layout.estimator.planned_runs = 4000;
  layout.cut_into_shards(ranks);
  return layout;
}

TEST(EpochCap, AnEpochOfLockgateEndsWithTheWarmUpAndLaterGrowsWithTheRunCount) {
  const Layout lockgate = layout_of(8'000'000, 120, 48);
  const EpochCap cap(lockgate);
  EXPECT_EQ(cap.most_runs_after(Manifest(30)), 3);
  EXPECT_EQ(cap.most_runs_after(Manifest(32)), 1);
  for (uint32_t runs = 100; runs < 300; runs += 7) {
    EXPECT_GE(cap.most_runs_after(Manifest(runs)), runs / 64) << runs;
    EXPECT_LE(cap.most_runs_after(Manifest(runs)), runs / 30) << runs;
  }
  EXPECT_EQ(cap.most_runs_after(Manifest(3000)), 8);
}

TEST(EpochCap, AnEpochReplacesTheSumsOfOnlyAFewSteps) {
  Layout layout = layout_of(2'000'000, 120, 48);
  EXPECT_GT(EpochCap(layout).most_runs_after(Manifest(3000)), 24);
  layout.fields[0].moments = true;
  layout.fields[0].inputs.resize(6);
  EXPECT_GE(EpochCap(layout).most_runs_after(Manifest(3000)), 4);
  EXPECT_LE(EpochCap(layout).most_runs_after(Manifest(3000)), 6);
}

TEST(EpochCap, ASingleLargeStepEndsItsEpochsAtItsRounds) {
  const Layout layout = layout_of(20'000'000, 1, 2);
  const auto estimator = make_estimator(layout.estimator, estimator::Precision::kFloat32);
  EXPECT_EQ(EpochCap(layout).most_runs_after(Manifest(estimator->next_round(0, 1000) - 5)), 5);
}

TEST(EpochCap, CodesAreNotCountedAsFloats) {
  Layout lockgate = layout_of(8'000'000, 120, 3);
  EXPECT_EQ(EpochCap(lockgate).most_runs_after(Manifest(3000)), 1);
  lockgate.fields[0].error = {.absolute = 0.01};
  EXPECT_GE(EpochCap(lockgate).most_runs_after(Manifest(3000)), 128);
}

TEST(EpochCap, ASmallStateIsNotCapped) {
  const Layout layout = layout_of(250'000, 20, 4);
  EXPECT_GE(EpochCap(layout).most_runs_after(Manifest(30)), 128);
}

}  // namespace
}  // namespace quorra::study
