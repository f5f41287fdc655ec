// Runs of a binned field differ a hundredfold in size. Each takes only the room that it needs, and
// however little there is, all of them finish.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::SizeIs;

// Every fifth run is large. With so fine an error, its codes come to most of the worst case.
Shape uneven_study(uint32_t staged_runs, uint64_t seed = 1) {
  return {.seed = seed,
          .runs = 40,
          .shard_cells = 2048,
          .steps = 3,
          .binned = 1,
          .error_in_units = {1e-4},
          .uneven = true,
          .staged_runs = staged_runs};
}

void await_all(SimulatedStudy& study) {
  study.await(
      "every run", [&] { return std::ranges::all_of(study.solvers, &Solver::counted); }, 300s);
  EXPECT_THAT(study.query().manifest, SizeIs(study.solvers.size()));
}

TEST(UnevenRuns, AllFinishAtTheFirstAttemptThoughTheBudgetIsShortOfOneRunOfTheWorstSize) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SimulatedStudy study(uneven_study(1 + seed % 2, seed));
    study.fabric.bytes_per_second = 2e6;  // so that many are half staged at once
    for (RunId run = 0; run < 20; ++run) {
      study.launch(run, {.spills = run % 3 == 0,
                         .senders = 1 + run % 6,
                         .spread = true,
                         .step_time = 10ms * (1 + run % 7)});
    }
    await_all(study);
  }
}

TEST(UnevenRuns, ALargeRunIsNotStarvedByAStreamOfSmallOnes) {
  SimulatedStudy study(uneven_study(1));
  study.fabric.bytes_per_second = 2e6;
  const Solver* large = nullptr;
  for (RunId run = 1; run < 40; ++run) {
    if (run % 5 != 0) study.launch(run, {.step_time = 100ms, .steady = true});
    if (run == 10) large = &study.launch(run, {.step_time = 100ms, .steady = true});
    study.world.run_for(50ms);
  }
  EXPECT_TRUE(large->counted());
  EXPECT_FALSE(study.solvers.back().counted());
  await_all(study);
}

TEST(UnevenRuns, RunsThatStopHalfwayDoNotKeepOutThoseThatFinish) {
  SimulatedStudy study(uneven_study(1));
  for (RunId run = 0; run < 10; ++run) study.start_run(run, 2);
  study.complete_runs(10, 16);
  for (Solver& solver : study.solvers) solver.go_on();
  await_all(study);
}

TEST(UnevenRuns, ManySmallRunsAreHandedOffThoughNoKeeperHasRoomForOneOfTheWorstSize) {
  Shape shape = uneven_study(2);
  shape.ranks = 4, shape.shards = 8;
  shape.handoff_bytes = shape.layout().run_bytes({0, 1});
  SimulatedStudy study(shape);
  study.complete_runs(0, 2);
  study.world.run_for(1s);
  for (RankMachine& rank : study.ranks) rank.node().load_delay = 30s;
  study.ranks[1].cut_power();
  for (RunId run = 2; run < 17; ++run) {
    if (run % 5 != 0) study.launch(run);
    study.world.run_for(1s);
  }
  study.world.run_for(3s);
  EXPECT_TRUE(std::ranges::all_of(study.solvers, &Solver::counted));
  for (RunId run = 20; run < 40; run += 5) study.launch(run);  // which are too many to hand off
  await_all(study);
  study.await_rest();
}

}  // namespace
}  // namespace quorra::simulated
