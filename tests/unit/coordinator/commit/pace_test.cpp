#include "coordinator/commit/pace.h"

#include <gtest/gtest.h>

#include <vector>

namespace quorra::coordinator {
namespace {

// The wait after an epoch of ten runs.
double wait_with(const std::vector<Pace::Rank>& ranks) {
  Pace pace;
  Time now;
  pace.step(now, ranks);
  pace.spend(10);
  while (!pace.allows_more()) pace.step(now += 1ms, ranks);
  return seconds(now - Time());
}

TEST(Pace, RanksThatKeepUpAreNotWaitedFor) {
  EXPECT_LT(wait_with({}), 0.01);
  EXPECT_LT(wait_with({{0, 0.1}, {0, 0.1}}), 0.01);
  EXPECT_LT(wait_with({{0.1, 0.1}, {0, 0.1}}), 0.03);
}

TEST(Pace, RunsComeAsFastAsTheyAreCountedOnceAnyLogIsHalfwayToOvergrown) {
  EXPECT_NEAR(wait_with({{0, 0.1}, {0.5, 0.1}, {0, 0.1}}), 1, 0.01);
  EXPECT_NEAR(wait_with({{0, 0.1}, {0.5, 0.2}, {0, 0.1}}), 2, 0.01);
  EXPECT_NEAR(wait_with({{0, 0.1}, {0.5, 0}, {0, 0.1}}), 1, 0.01) << "it holds only backups";
}

TEST(Pace, OneRankSlowsTheOthersToAThirdOfTheirSpeedAtMost) {
  EXPECT_NEAR(wait_with({{0, 0.1}, {1, 100}, {0, 0.1}}), 3, 0.01);
  EXPECT_NEAR(wait_with({{0, 0.1}, {1, 100}}), 3, 0.01);
}

TEST(Pace, AnEpochIsCutSoThatTheWaitAfterItIsShort) {
  Pace pace;
  EXPECT_GT(pace.most_runs(), 1000);
  pace.step(Time(), {{{0.5, 0.25}}});
  EXPECT_EQ(pace.most_runs(), 8);
  pace.step(Time(), {{{0.5, 25}}});
  EXPECT_EQ(pace.most_runs(), 1);
}

TEST(Pace, ALongEpochCutsTheNextUntilOneIsQuickAgain) {
  Pace pace;
  pace.note_epoch(1, 300ms);
  EXPECT_GT(pace.most_runs(), 1000);
  pace.note_epoch(101, 20s);
  EXPECT_EQ(pace.most_runs(), 20);
  pace.note_epoch(1, 20s);
  EXPECT_EQ(pace.most_runs(), 8);
  pace.note_epoch(8, 100ms);
  EXPECT_GT(pace.most_runs(), 300);
}

}  // namespace
}  // namespace quorra::coordinator
