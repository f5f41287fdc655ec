// Runs that are too large for their solvers' memory, and are kept on those solvers' disks.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

constexpr Solver::Options kSpills = {.spills = true, .senders = 1};

TEST(Spill, RunSurvivesTheLossOfAllThatWasStaged) {
  SimulatedStudy study({.steps = 6});
  Solver& big = study.start_run(0, 5, kSpills);
  study.cut_all_power();
  study.start_all();
  EXPECT_TRUE(study.finish(big).counted);
  EXPECT_GT(big.disk.bytes_read, 0);
  study.query();
}

TEST(Spill, DiskThatFillsLosesNothing) {
  SimulatedStudy study({.steps = 6});
  Solver& big = study.start_run(0, 3, kSpills);
  big.disk.capacity = big.disk.used_bytes() + 10;
  big.go_on(2);
  study.await("the disk to fill", [&] { return big.spill_failed(); });
  study.ranks[0].start();
  EXPECT_TRUE(study.finish(big).counted);
  study.query();
}

TEST(Spill, DamagedValuesAreNeverSent) {
  SimulatedStudy study({.steps = 6});
  Solver& big = study.start_run(0, 5, kSpills);
  ASSERT_TRUE(big.disk.flip_bit("0"));
  study.checker.excuse(big.token());
  study.cut_all_power();
  study.start_all();
  EXPECT_THAT(study.finish(big).reason, testing::HasSubstr("checksum"));
  study.complete_runs(0, 1);
  study.query();
}

}  // namespace
}  // namespace quorra::simulated
