#include "study/sizing/memory.h"

#include <gtest/gtest.h>

#include <numeric>

#include "estimator/stated/promise.h"
#include "study/sizing/forecast.h"

namespace quorra::study {
namespace {

Study study_of(uint64_t cells, uint32_t steps, uint32_t ranks) {
  Study study;
  study.places = {{"mesh", cells}};
  study.fields.emplace_back().steps = steps;
  study.estimator.planned_runs = study.runs.count = 4000;
  study.runs.concurrency = 300;
  study.server.ranks = ranks;
  return study;
}

TEST(LongSeries, ManyStepsOfFewCellsAreChargedByTheBundle) {
  const Study study = study_of(16, 100'000, 1);
  const Layout layout = study.fresh_layout();
  // Its only shard may exist four times over.
  EXPECT_LT(MemoryPlan(study, layout, study.runs.count).least(1),
            7 * needs_of(study, layout).state);
}

class Lockgate : public testing::Test {
 protected:
  const Study study = study_of(8'000'000, 120, 48);
  const Layout layout = study.fresh_layout();
  const MemoryPlan plan{study, layout, study.runs.count};
};

TEST_F(Lockgate, RankCanLoadItsShareOnJustTheMachinesThatAreAccepted) {
  const uint32_t share = plan.primaries_among(48);
  const Machine enough{64, 4 * plan.least(share)}, too_small{64, 0.99 * enough.memory};
  EXPECT_NO_THROW(plan.check(enough, {4, 48}));
  EXPECT_THROW(plan.check(too_small, {4, 48}), UserError);
  EXPECT_EQ(plan.most_primaries(enough.memory / 4, plan.threads(enough, {4, 48})), share);
  EXPECT_LT(plan.most_primaries(too_small.memory / 4, 1), share);
}

TEST_F(Lockgate, AStudyFromBeforeFormat9GoesOnWithLessMemoryThanTodaysPlan) {
  Study kept = study;
  kept.fields[0].keep_values = true;
  for (const Study& stored : {study, kept}) {
    Layout old = stored.fresh_layout();
    old.bundling = {};
    const MemoryPlan then(stored, old, stored.runs.count);
    MemoryDemand demand{.primaries = std::vector<ShardId>(then.primaries_among(48))};
    std::iota(demand.primaries.begin(), demand.primaries.end(), 0);
    const double memory = 0.7 * then.least(demand.primaries.size());
    EXPECT_NO_THROW(then.check({64, memory}, {1, 48}));
    EXPECT_TRUE(then.divide(memory, 1, demand).states_in_memory);
    EXPECT_THROW(then.check({64, 50e6}, {1, 48}), UserError);
  }
}

TEST(ConvertedStudy, DoesNotWaitAtItsBudgetForOverflow) {
  Study study = study_of(30'000, 2, 2);
  study.server.overflow_memory = 1'000'000;
  const Layout layout = study.fresh_layout();
  const MemoryPlan plan(study, layout, study.runs.count);
  EXPECT_TRUE(plan.divide(1e9, 1, {.primaries = {0}}).waits_at_overflow);
  const MemoryBudget converted = plan.divide(1e9, 1, {.primaries = {0}, .slotted = true});
  EXPECT_FALSE(converted.waits_at_overflow);
  EXPECT_GT(converted.overflow, 100e6);
}

TEST_F(Lockgate, ThreadsLeaveRoomForThePlannedFailovers) {
  for (const uint32_t among : {left_by_a_rank(48), left_by_a_host(48)}) {
    const Machine machine{64, plan.least(plan.primaries_among(among))};
    EXPECT_EQ(plan.most_primaries(machine.memory, plan.threads(machine, {1, 48})),
              plan.primaries_among(among));
  }
  EXPECT_EQ(plan.threads({64, 256e9}, {4, 48}), 16);
}

TEST_F(Lockgate, StagingMakesWayForInheritedShards) {
  constexpr double kMemory = 12e9;
  MemoryDemand demand;
  for (ShardId shard = 0; shard < plan.most_primaries(kMemory, 4); ++shard) {
    demand.primaries.push_back(shard);
    const MemoryBudget budget = plan.divide(kMemory, 4, demand);
    EXPECT_LE(plan.most(shard + 1, double(budget.staging), 4), kMemory);
    EXPECT_GE(budget.staging, layout.run_bytes({0, shard + 1}));
  }
}

TEST_F(Lockgate, RankWithTheLeastMemoryGoesOnWithoutAHostByLeavingStatesOnDisk) {
  const uint32_t share = plan.primaries_among(48);
  MemoryDemand demand;
  while (demand.primaries.size() < plan.primaries_among(left_by_a_host(48))) {
    EXPECT_EQ(plan.divide(plan.least(share), 1, demand).states_in_memory.has_value(),
              demand.primaries.size() > share);
    demand.primaries.push_back(demand.primaries.size());
  }
  const MemoryBudget budget = plan.divide(plan.least(share), 1, demand);
  EXPECT_LT(budget.states_in_memory.value(), share);
  EXPECT_GE(budget.staging, layout.run_bytes({0, ShardId(demand.primaries.size())}));
  EXPECT_FALSE(budget.waits_at_overflow);
}

Study stated_lockgate(double wet_share = 1) {
  Study study = study_of(8'000'000, 120, 48);
  estimator::state_error(study.estimator, 2);
  study.fields[0].wet_share = wet_share;
  return study;
}

TEST(MemoryPlan, AStatedErrorNeedsNoRoomForRetriesAndLittleForDryCells) {
  const auto least = [](double wet_share) {
    const Study study = stated_lockgate(wet_share);
    const Layout layout = study.fresh_layout();
    return 48 * MemoryPlan(study, layout, 4000).least(layout.shards() / 48);
  };
  EXPECT_LT(least(1), 550e9);
  EXPECT_LT(least(0.2), least(1) / 2);
}

class StatedLockgate : public testing::Test {
 protected:
  StatedLockgate() { std::iota(demand.primaries.begin(), demand.primaries.end(), 0); }

  const Study study = stated_lockgate();
  const Layout layout = study.fresh_layout();
  const MemoryPlan plan{study, layout, 4000};
  const uint32_t shards = plan.primaries_among(48);
  MemoryDemand demand{.primaries = std::vector<ShardId>(shards)};
};

TEST_F(StatedLockgate, TheMemoryForFullSpeedIsDividedSoThatARetryFitsAndRunsAreForeseen) {
  const double forecast = forecast_overflow(layout, 4000);
  EXPECT_GT(forecast, 0.2);
  for (const double share : {0.01, forecast, 2.4}) {
    for (int tenths = 0; tenths < 10; ++tenths) {  // the room keeps ahead of the retries
      const double tenth = share * plan.markers(shards) / 10;
      demand.overflow = uint64_t(tenths * tenth);
      const MemoryBudget budget = plan.divide(plan.for_full_speed(shards, share, 4), 4, demand);
      EXPECT_GE(double(budget.overflow) + 2, (tenths + 1) * tenth) << share;
      EXPECT_GE(budget.staging, 7 * layout.run_bytes({0, shards})) << share;
    }
    demand.overflow = uint64_t(share * plan.markers(shards) / 2);  // halfway through the retries
    const MemoryBudget budget = plan.divide(plan.for_full_speed(shards, share, 4), 4, demand);
    EXPECT_GE(double(budget.overflow) + 2, share * plan.markers(shards));
    EXPECT_GE(budget.staging, 7 * layout.run_bytes({0, shards}));
  }
}

TEST_F(StatedLockgate, RoomThatRetriesHaveNotTakenStagesRuns) {
  const double memory = 2 * plan.least(shards);
  EXPECT_GE(plan.divide(memory, 4, demand).staging / layout.run_bytes({0, shards}), 16);
  for (; double(demand.overflow) < plan.markers(shards) / 2; demand.overflow += 100'000'000) {
    const MemoryBudget budget = plan.divide(memory, 4, demand);
    EXPECT_GE(double(budget.overflow), double(demand.overflow) + plan.markers(shards) / 10);
    EXPECT_LE(plan.most(shards, double(budget.staging), 4) +
                  plan.for_overflow(shards, double(budget.overflow) / plan.markers(shards)),
              memory);
  }
}

// A rank of such a study was seen to hold 142 MB.
// A run with an epoch and three entries of its own takes 72 bytes of a snapshot, of which a rank
// may have four copies while it fetches one. The rest of a rank took 68 MB.
TEST(MemoryPlan, CountsTheCopiesOfALedgerThatIsBeingFetchedAndLittleMore) {
  const Study study = study_of(512, 1, 2);
  const Layout layout = study.fresh_layout();
  for (const uint32_t runs : {4'000, 33'000, 96'000, 1'000'000}) {
    EXPECT_GT(MemoryPlan(study, layout, runs).least(1), 68e6 + 4 * 72.0 * runs);
    EXPECT_LT(MemoryPlan(study, layout, runs).least(1), 90e6 + 5 * 72.0 * runs);
  }
}

TEST_F(Lockgate, LinksAreEncryptedWhateverThePageIs) {
  Study with_https = study;
  with_https.server.tls = true;
  EXPECT_EQ(MemoryPlan(with_https, layout, study.runs.count).least(1), plan.least(1));
}

// A link was seen to take 4 kB while idle. While values arrive, it may hold a record of 66 kB too.
TEST(MemoryPlan, OnlyTheLinksOfStagedRunsAreReading) {
  Study few = study_of(400'000, 4, 2), many = few;
  few.runs.concurrency = 100;
  const Layout layout = few.fresh_layout();
  const auto of_a_link = [&](double staging) {
    const auto most = [&](const Study& study) {
      return MemoryPlan(study, layout, study.runs.count).most(layout.shards() / 2, staging, 1);
    };
    return (most(many) - most(few)) / (many.runs.concurrency - few.runs.concurrency);
  };
  EXPECT_NEAR(of_a_link(200e6), 13e3, 5e3);
  EXPECT_GE(of_a_link(2e9), 70e3);
}

TEST(MemoryPlan, SmallStudyFitsASmallMachineWithManyCores) {
  const Study study = study_of(1000, 4, 2);
  const Layout layout = study.fresh_layout();
  const MemoryPlan plan(study, layout, study.runs.count);
  const Machine machine{256, 512e6};
  EXPECT_NO_THROW(plan.check(machine, {2, 2}));
  EXPECT_EQ(plan.most_primaries(machine.memory / 2, plan.threads(machine, {2, 2})),
            layout.shards());
}

}  // namespace
}  // namespace quorra::study
