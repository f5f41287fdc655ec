// Kept values are only on disk, so no memory can restore them. A snapshot includes them, and the
// checker compares each with what the counted attempt sent.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

TEST(KeptValues, OutlastTheLogAndAPowerCutWithNoTraceOfADeadRun) {
  SimulatedStudy study(
      {.runs = 40, .fields = 2, .keep_values = true, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 20);
  study.start_run(20, 2).node().kill();
  study.complete_runs(21, 40);
  const Snapshot before = study.query();
  study.await_rest();

  study.cut_all_power();
  study.start_all();

  EXPECT_EQ(study.query().maps, before.maps);
  EXPECT_GT(before.maps.size(), 39 * study.layout.run_bytes({0, study.layout.shards()}));
}

TEST(KeptValues, ADamagedPrimaryIsRepairedFromItsBackupBeforeThatIsLost) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedStudy study({.seed = seed, .keep_values = true, .checkpoint_log_ratio = 0.1});
    study.complete_runs(0, 8);
    const Snapshot before = study.query();
    SimulatedDisk& disk = study.ranks[0].disk();
    study.checker.harm(study.ranks[0]);
    for (const std::string& name : disk.list()) disk.flip_bit(name);
    study.await_rest();

    study.checker.harm(study.ranks[1]);
    study.ranks[1].swap_disk({});

    EXPECT_EQ(study.query().maps, before.maps) << "seed " << seed;
  }
}

}  // namespace
}  // namespace quorra::simulated
