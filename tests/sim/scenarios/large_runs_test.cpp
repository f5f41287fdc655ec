// No size of run stops a rank. The limits are made tiny here, in place of runs of gigabytes.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::SizeIs;

// Every fifth run is large, and has about 20 kB of codes in each shard.
Shape large_runs() {
  return {.runs = 40, .shard_cells = 2048, .binned = 1, .error_in_units = {1e-4}, .uneven = true};
}

TEST(LargeRuns, RecordsHandoffsAndArchivesMayBeLargerThanAFrame) {
  Shape shape = large_runs();
  shape.ranks = 4, shape.keep_values = true;
  SimulatedStudy study(shape);
  study.fabric.frame_limits.payload = 5000;
  study.complete_runs(0, 6);
  study.ranks[1].node().pause();
  study.complete_runs(6, 11);
  EXPECT_THAT(study.keepers(), testing::Not(testing::IsEmpty()));
  study.ranks[1].destroy();
  study.await_rest();
  EXPECT_THAT(study.query().manifest, SizeIs(11));
}

TEST(LargeRuns, SeveralThatFollowSmallOnesAreNotEvenFoldedIntoOneRecord) {
  Shape shape = large_runs();
  shape.staged_runs = 16;
  shape.record_bytes = 4 * 30'000;  // for one of them in each of a rank's four copies
  SimulatedStudy study(shape);
  study.complete_runs(1, 5);
  for (RankMachine& rank : study.ranks) rank.node().compute_delay = 500ms;
  study.launch(6);  // behind which the large ones gather
  study.world.run_for(200ms);
  for (RunId run = 0; run < 40; run += 5) study.launch(run);
  study.await("every run", [&] { return std::ranges::all_of(study.solvers, &Solver::counted); });
  study.world.run_for(2s);
  uint64_t folded = 0;
  for (const auto& rank : study.status().ranks) folded += rank.stats.values_folded;
  EXPECT_EQ(folded, study.solvers.size() * study.layout.run_values({0, study.layout.shards()}));
}

TEST(LargeRuns, ThatAllFloodOneShardShareEpochsAsIfTheyWereSpread) {
  Shape shape = large_runs();
  shape.uneven = false, shape.river = true, shape.shards = 48;
  shape.record_bytes = 32 * 30'000;  // for one of them in each of a rank's copies
  SimulatedStudy study(shape);
  study.complete_runs(0, 1);
  for (RunId run = 1; run < 40; ++run) study.launch(run, {.steady = true});
  study.await("every run", [&] { return std::ranges::all_of(study.solvers, &Solver::counted); });
  EXPECT_LE(study.status().epoch, 10);
}

TEST(LargeRuns, OneForWhichTheRanksHaveNoMemoryHoldsUpNoOtherAndWaitsForMoreOfThem) {
  Shape shape = large_runs();
  shape.largest_run = 30'000;  // each rank is the primary of two shards
  SimulatedStudy study(shape);
  const Solver& large = study.launch(0);
  study.world.run_for(1s);
  study.complete_runs(1, 5);
  study.world.run_for(30s);
  EXPECT_FALSE(large.outcome());
  EXPECT_THAT(study.complaint(), HasSubstr("memory for a large run"));

  while (study.ranks.size() < shape.shards) study.add_rank();
  study.await("the large run", [&] { return large.counted(); });
  EXPECT_THAT(study.query().manifest, SizeIs(5));
  EXPECT_EQ(study.complaint(), "");
}

TEST(LargeRuns, OneWhoseKeptValuesCouldNotBeStoredIsRefusedAndLeavesNoTrace) {
  Shape shape = large_runs();
  shape.keep_values = true;
  SimulatedStudy study(shape);
  const Solver::Options limited{.most_kept_code_bytes = 10'000};
  EXPECT_TRUE(study.finish(study.launch(1, limited)).counted);
  Solver& large = study.launch(5, limited);
  study.checker.excuse(large.token());
  const wire::Outcome& refusal = study.finish(large);
  EXPECT_FALSE(refusal.counted);
  EXPECT_THAT(refusal.reason, HasSubstr("more than one run can store"));
  EXPECT_THAT(study.query().manifest, ElementsAre(1));
}

}  // namespace
}  // namespace quorra::simulated
