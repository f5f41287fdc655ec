#include <gmock/gmock.h>

#include <cmath>

#include "study/field_costs.h"
#include "study/field_sample.h"
#include "study/kept_values.h"
#include "study/sizing/forecast.h"
#include "study/sizing/memory.h"
#include "study/slab_size.h"
#include "study/state_memory.h"

namespace quorra::study {
namespace {

// Lockgate, on three ranks.
Study binned_study(uint64_t cells = 8'000'000) {
  Study study{.places = {{.cells = cells}},
              .fields = {{{.name = "depth", .steps = 120, .error = {{0.01}}}}},
              .estimator = {.planned_runs = 4000},
              .runs = {.count = 4000, .concurrency = 300},
              .server = {.ranks = 3}};
  study.fields[0].units = "m";
  return study;
}

double histogram_of_series(const Study& study) {
  return needs_of(study, study.fresh_layout()).only_on_disk / (8e6 * 120);
}

TEST(BinnedPlan, ARankHasSixteenShardsHoweverManySteps) {
  EXPECT_EQ(binned_study().fresh_layout().shards(), 48);
}

TEST(BinnedPlan, ShardsAreCutSoThatAnyRunsKeptCodesCanBeStored) {
  Study study = binned_study(48'000'000);
  study.fields[0].steps = 2000, study.fields[0].keep_values = true;
  const Layout layout = study.fresh_layout();
  EXPECT_LT(1.05 * double(layout.kept_bytes({0, 1})), kMostKeptCodeBytes);
}

TEST(BinnedPlan, AStudyWhoseCheckpointsCouldNotListTheirSectionsIsRefused) {
  Study study = binned_study(96'000'000);
  study.fields[0].steps = 1000;
  Layout layout = study.fresh_layout();
  EXPECT_NO_THROW(check_run_count(layout, 4000));
  layout.scenarios.names.resize(256);
  EXPECT_THROW(check_run_count(layout, 4000), UserError);
}

TEST(BinnedPlan, AnHeirWithTheLeastMemoryTakesAllItsShardsAndHoldsBackOnlyLargeRuns) {
  for (const double wet_share : {0.01, 1.0}) {
    Study study = binned_study(48'000'000);
    study.fields[0].wet_share = wet_share;
    const Layout layout = study.fresh_layout();
    const MemoryPlan plan(study, layout, 4000);
    const double memory = plan.least(plan.primaries_among(3));
    MemoryDemand demand;
    for (const uint32_t ranks : {3, 2}) {
      while (demand.primaries.size() < plan.primaries_among(ranks))
        demand.primaries.push_back(demand.primaries.size());
      const MemoryBudget budget = plan.divide(memory, 1, demand);
      EXPECT_GE(budget.states_in_memory.value_or(budget.most_loaded), demand.primaries.size());
      EXPECT_LT(budget.staging + budget.records, memory);
      EXPECT_GT(budget.largest_run, memory / 20);
      EXPECT_EQ(budget.largest_run < memory / 3, ranks == 2);
    }
  }
}

TEST(BinnedPlan, AStudyThatIsNearlyAllDryStillHasMegabytesOfStaging) {
  Study study = binned_study(4'000'000);
  study.fields[0].wet_share = 1e-4;
  const Layout layout = study.fresh_layout();
  MemoryDemand demand;
  while (demand.primaries.size() < 16) demand.primaries.push_back(demand.primaries.size());
  EXPECT_GT(MemoryPlan(study, layout, 4000).divide(16e9, 1, demand).buffered_staging, 15e6);
}

TEST(BinnedPlan, TheMemoryAllowsForTheSummariesOfAFineError) {
  Study study = binned_study(49'152);
  study.runs.count = 200'000;
  const auto least = [&] {
    const Layout layout = study.fresh_layout();
    return MemoryPlan(study, layout, study.runs.count).least(4);
  };
  EXPECT_LT(least(), 1e9);
  study.fields[0].expected_range = {0, 1e6};
  EXPECT_GT(least(), 4 * 1024 * 3.0 * study.runs.count);
}

TEST(BinnedPlan, TheDiskFollowsTheRangeTheErrorsAndTheWetShare) {
  Study study = binned_study();
  FieldSpec& depth = study.fields[0];
  const double guessed = histogram_of_series(study);
  EXPECT_NEAR(guessed, 680, 10);
  depth.expected_range = {1240, 1250};
  EXPECT_NEAR(histogram_of_series(study), guessed, 1e-3);
  depth.wet_share = 0.25;
  EXPECT_NEAR(histogram_of_series(study), guessed / 4, 1e-3);

  depth.wet_share = 1;
  depth.expected_range = {-1e300, 1e300};
  EXPECT_NEAR(histogram_of_series(study), 4.2 * 4000, 100) << "no more than the values";
  depth.expected_range = {0, 1000};
  const double without_relative = histogram_of_series(study);
  depth.error = {0.01, 0.01};
  EXPECT_LT(histogram_of_series(study), without_relative / 20);
}

TEST(BinnedPlan, ItSaysWhatItAssumes) {
  Study study = binned_study();
  const Layout layout = study.fresh_layout();
  EXPECT_EQ(costs_of(layout, layout.fields[0], &study)->assumption(),
            "depth lies from 0 to 10 m (a guess, since it has no expected_range), which is about "
            "600 bins, in every cell and step");
  study.fields[0].expected_range = {-1, 1};
  study.fields[0].wet_share = 0.3;
  EXPECT_EQ(costs_of(layout, layout.fields[0], &study)->assumption(),
            "depth lies from -1 to 1 m, which is about 121 bins, in 30% of its cells and steps");
}

TEST(BinnedPlan, ThreeOrdinaryMachinesAreNotRefusedAndKeepTheirUsualLogs) {
  const Study study = binned_study();
  const Layout layout = study.fresh_layout();
  const Needs needs = needs_of(study, layout);
  EXPECT_EQ(needs.state, 0);
  const Machine machine{.cores = 4, .memory = 8e9, .free_disk = 200e9};
  EXPECT_NO_THROW(MemoryPlan(study, layout, 4000).check(machine, {1, 3}));
  EXPECT_NO_THROW(check_disk(study, needs, machine, {1, 3}));
  EXPECT_NO_THROW(check_run_count(layout, 1'000'000));
  EXPECT_GT(shard_files_of_rank(study, needs, 3, 2), 2.0 / 3 * needs.only_on_disk);
  EXPECT_EQ(disk_of_rank(study, needs, 3, 800e9).log_ratio, 2);
}

TEST(BinnedPlan, ARankIsGivenRoomForRunsRecordsAndWorkingBuffers) {
  for (const uint64_t cells : {100, 8'000'000}) {
    const Study study = binned_study(cells);
    const Layout layout = study.fresh_layout();
    const MemoryPlan plan(study, layout, 4000);
    const uint32_t primaries = plan.primaries_among(3);
    EXPECT_GT(plan.least(primaries), 72e6 + (cells > 100 ? 200e6 : 0) + 4.0 * cells * 120 / 3);
    Study resident = study;
    resident.fields[0].error.reset();
    const Layout its_layout = resident.fresh_layout();
    const MemoryPlan usual(resident, its_layout, 4000);
    const double of_usual = usual.least(usual.primaries_among(3));
    EXPECT_LT(plan.least(primaries), cells > 100 ? of_usual / 10 : of_usual + 50e6);
    for (const double memory : {plan.least(primaries), 16e9}) {
      MemoryDemand demand;
      while (demand.primaries.size() < layout.shards()) {  // as when the others are lost
        demand.primaries.push_back(demand.primaries.size());
        const MemoryBudget budget = plan.divide(memory, 1, demand);
        EXPECT_GE(budget.most_loaded, primaries);
        EXPECT_GT(budget.staging, 0);
        EXPECT_LT(budget.staging, memory);
        EXPECT_GT(budget.records, 0);
        EXPECT_LT(budget.overflow, memory);
      }
    }
    EXPECT_TRUE(std::isfinite(plan.for_full_speed(primaries, 0, 1)));
  }
}

Study watershed() {
  Study study = binned_study(400'000'000);
  study.fields[0].steps = 1;
  study.sources = {{.name = "depth", .outside = 0}};
  study.runs = {.count = 20'000, .concurrency = 1000};
  return study;
}

TEST(BinnedPlan, OnlyALargeStudyOnLargeHostsGetsFurtherRanks) {
  const auto ranks = [](const Study& study, unsigned cores, double memory, uint32_t hosts) {
    return ranks_worth_a_host(study, study.fresh_layout(), {.cores = cores, .memory = memory},
                              hosts);
  };
  const Study lockgate = binned_study();
  EXPECT_EQ(ranks(lockgate, 8, 128e9, 3), 1);
  EXPECT_EQ(ranks(lockgate, 32, 512e9, 2), 4);
  EXPECT_EQ(ranks(lockgate, 32, 4e9, 2), 1);
  EXPECT_EQ(ranks(lockgate, 1024, 1e15, 3), 4);  // or each would have too few shards
  EXPECT_EQ(ranks(binned_study(10'000), 128, 512e9, 1), 1);
  EXPECT_EQ(ranks(watershed(), 128, 512e9, 1), 1);
}

TEST(BinnedPlan, FootprintsThatMissedTheSampleStillGetTheirHistograms) {
  Study study = watershed();
  constexpr double kCodesOfRun = 1e6;
  study.fields[0].sample =
      std::make_shared<FieldSample>(FieldSample{.runs = 32,
                                                .series = 1024,
                                                .error = study.fields[0].error,
                                                .code_bytes = kCodesOfRun / 400e6});
  const auto over_codes = [&](uint32_t runs) {
    study.runs.count = runs;
    return needs_of(study, study.fresh_layout()).only_on_disk / (kCodesOfRun * runs);
  };
  EXPECT_NEAR(over_codes(3000), 1.1, 0.3);  // whole studies had 0.8 to 1.25
  EXPECT_GT(over_codes(300), over_codes(3000));
  EXPECT_LT(over_codes(20'000), over_codes(3000));
}

TEST(BinnedPlan, ShardsAreWiderWhereFootprintsLeaveThemDry) {
  Study study = watershed();
  EXPECT_EQ(study.fresh_layout().shards(), 48);
  study.sources[0].outside = 1250;
  EXPECT_EQ(study.fresh_layout().shards(), 192);
  study = watershed();
  study.fields[0].error.reset();  // so that every cell has a state
  EXPECT_EQ(study.fresh_layout().shards(), 192);
}

TEST(BinnedPlan, RunsAndKeptValuesAreSizedByFootprints) {
  Study study = watershed();
  const auto needs = [&] { return needs_of(study, study.fresh_layout()); };
  const Needs guessed = needs();
  EXPECT_THAT(footprint_assumption(study, study.fresh_layout()), testing::HasSubstr("1% of the"));
  study.runs.footprint_share = 1;
  const Needs whole = needs();
  EXPECT_NEAR(guessed.run / whole.run, 0.01, 1e-9);
  EXPECT_LT(guessed.only_on_disk, whole.only_on_disk / 2);

  study = watershed();
  study.sources[0].outside = 1250;  // a level, which is then stored in every cell
  EXPECT_EQ(needs().run, whole.run);

  study = watershed();
  study.fields[0].error.reset();
  study.fields[0].keep_values = true;
  study.fields[0].wet_share = 0.1;
  EXPECT_NEAR(needs().kept_of_run, 1.6e6, 1);
  EXPECT_LT(kept_disk_needed(study, study.fresh_layout()), 1.5 * 1.6e6 * 20'000);
  EXPECT_NO_THROW(check_disk(study, needs(), {.free_disk = 500e9}, {1, 3}));
}

TEST(BinnedPlan, BesideAStatedErrorItAddsNoStateMarkersOrOverflow) {
  Study alone = binned_study(100'000);
  alone.estimator.kind = estimator::EstimatorKind::kStated;
  alone.estimator.stated = {{0.4, 1, 2, 1, 0.4}, {4000}};
  Study mixed = alone;
  EXPECT_EQ(forecast_overflow(mixed.fresh_layout(), 4000), 0);
  alone.fields = {{{.name = "speed", .steps = 120}}};
  mixed.fields.push_back(alone.fields[0]);
  const Needs before = needs_of(alone, alone.fresh_layout());
  const Needs after = needs_of(mixed, mixed.fresh_layout());
  EXPECT_EQ(after.state, before.state);
  EXPECT_EQ(after.overflow, before.overflow);
  EXPECT_GT(after.only_on_disk, 0);
  EXPECT_GT(after.log, before.log);
}

}  // namespace
}  // namespace quorra::study
