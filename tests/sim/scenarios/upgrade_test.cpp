// A stored study with a stated error is converted at one run count in every copy.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::SizeIs;

constexpr RunId kRuns = 30;

Shape stored(uint64_t seed = 1) {
  return {.seed = seed,
          .runs = kRuns,
          .fields = 2,
          .estimator = estimator::EstimatorKind::kStated,
          .begins_slotted = true,
          .checkpoint_log_ratio = seed % 2 ? 100 : 0.01};
}

// Each rank in turn is the only one left with its shards, once they have been loaded afresh.
void expect_every_copy_to_be_right(SimulatedStudy& study) {
  for (RankMachine& rank : study.ranks) {
    study.await_rest();
    rank.cut_power();
    EXPECT_THAT(study.query().manifest, SizeIs(kRuns));
    rank.start();
  }
}

TEST(Upgrade, TheMapsAreUnchangedUntilTheNextRun) {
  SimulatedStudy study(stored());
  study.complete_runs(0, 17);
  const Snapshot before = study.query();
  study.upgrade();
  EXPECT_EQ(study.query().maps, before.maps);
  study.complete_runs(17, kRuns);
  expect_every_copy_to_be_right(study);
  EXPECT_EQ(study.checker.slotted_runs(), 17);
}

TEST(Upgrade, APowerCutAtAnyMomentOfTheConversionLosesNothing) {
  bool was_counted_first = false;
  for (uint64_t moment = 0; !was_counted_first; ++moment) {
    SimulatedStudy study(stored(moment));
    study.complete_runs(0, 12);
    study.upgrade();
    study.query();
    study.await_rest();
    Solver& solver = study.start_run(12, study.shape.steps - 1);
    solver.go_on();
    study.await("its last step", [&] { return solver.sealed(); });
    study.world.run_for(moment * 500us);
    was_counted_first = solver.counted();
    study.cut_all_power();
    if (moment % 3 == 0) study.etcd.forget_everything();
    study.start_all();
    if (!study.finish(solver).counted) study.complete_runs(12, 13);
    study.complete_runs(13, 20);
    EXPECT_THAT(study.query().manifest, SizeIs(20));
    EXPECT_EQ(study.checker.slotted_runs(), 12);
  }
}

// The absent primary has logged the last runs in slots. Its backup has only handoffs of them, which
// it must fold in the same way.
TEST(Upgrade, ACopyThatWasAheadAndIsAwayDuringItCatchesUp) {
  Shape shape = stored();
  shape.ranks = 5, shape.shards = 10, shape.rank_timeout = 20s;
  SimulatedStudy study(shape);
  study.complete_runs(0, 14);
  RankMachine *primary = nullptr, *backup = nullptr;
  study.submit({}, [&](const protocol::LedgerState& ledger) {
    primary = &*std::ranges::find(study.ranks, ledger.holders(0)[0], &RankMachine::name);
    backup = &*std::ranges::find(study.ranks, ledger.holders(0)[1], &RankMachine::name);
  });
  backup->cut_power();
  study.complete_runs(14, 19);
  ASSERT_FALSE(study.keepers().empty());
  primary->cut_power();
  study.upgrade();
  backup->start();
  study.complete_runs(19, 24);
  EXPECT_THAT(study.query().manifest, SizeIs(24));
  primary->start();
  study.complete_runs(24, kRuns);
  expect_every_copy_to_be_right(study);
  EXPECT_EQ(study.checker.slotted_runs(), 19);
}

}  // namespace
}  // namespace quorra::simulated
