// One of three servers is lost, and its shards take long to copy.
#include <gmock/gmock.h>

#include "sim/gap_watch.h"
#include "sim/shed_watch.h"

namespace quorra::simulated {
namespace {

using testing::IsEmpty;
using testing::SizeIs;

class Outage : public testing::Test {
 protected:
  Outage() { study.complete_runs(0, 3); }

  void launch(int runs, Duration apart) {
    for (; runs > 0; --runs, study.world.run_for(apart)) study.launch(RunId(study.solvers.size()));
  }
  void delay_copies(Duration delay) {
    for (RankMachine& rank : study.ranks) rank.node().copy_delay = delay;
  }
  uint32_t most_handoffs() {
    return std::ranges::max(study.status().ranks, {}, &coordinator::RankHealth::handoffs).handoffs;
  }
  void expect_every_run() {
    for (int second = 0; !std::ranges::all_of(study.solvers, &Solver::counted); ++second) {
      ASSERT_LT(second, 120);
      study.world.run_for(1s);
    }
    EXPECT_THAT(study.query().manifest, SizeIs(study.solvers.size()));
  }

  SimulatedStudy study{{.runs = 400,
                        .shards = 48,
                        .steps = 1,
                        .binned = 1,
                        .runs_worth_a_state = 64,
                        .staged_runs = 32,
                        .checkpoint_log_ratio = 2}};
};

TEST_F(Outage, RunsAreAcknowledgedWhileTheSurvivorsCopyItsShards) {
  delay_copies(60s);
  const GapWatch gaps(study);
  study.ranks[1].cut_power();
  for (int batch = 0; batch < 10; ++batch, study.world.run_for(2s)) launch(28, {});
  study.world.run_for(11s);
  EXPECT_LT(seconds(gaps.longest), 10);
  EXPECT_GE(most_handoffs(), 280 * 16);

  // A new leader must hear of every handoff, and not only of the latest.
  study.leader()->node().kill();
  launch(1, {});
  expect_every_run();
  EXPECT_GE(most_handoffs(), 281 * 16);
  delay_copies({});
  for (int second = 0; most_handoffs() > 0; ++second, study.world.run_for(1s))
    ASSERT_LT(second, 180);
  study.query();
}

TEST_F(Outage, ASurvivorIsNotShedWhileItSuppliesTheRankThatReturns) {
  study.ranks[1].cut_power();
  launch(10, 1s);
  const ShedWatch watch(study);
  study.ranks[2].node().compute_delay = 700ms;
  launch(60, 500ms);
  for (RankMachine& rank : study.ranks) rank.node().background_queue = 2s;
  study.start_all();
  launch(30, 500ms);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());

  study.ranks[2].node().compute_delay = {};
  for (RankMachine& rank : study.ranks) rank.node().background_queue = {};
  expect_every_run();
  study.await_rest();
}

}  // namespace
}  // namespace quorra::simulated
