// A copy that a commit has counted on is lost afterwards.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

// Both ranks have prepared the second run, and its Commit is on its way to a slow etcd.
class ACommitThatWaitsForEtcd : public testing::Test {
 protected:
  ACommitThatWaitsForEtcd() {
    study.complete_runs(0, 1);
    solver = &study.start_run(1, 1);
    study.world.run_for(5s);
    study.etcd.set_available(false);
    solver->go_on();
    study.world.run_for(200ms);
    study.checker.harm(damaged);
    for (const std::string& name : damaged.disk().names()) {
      if (name.ends_with(".log"))
        damaged.disk().make_unreadable(name, damaged.disk().open(name)->size() - 1, SIZE_MAX - 1);
    }
  }

  SimulatedStudy study{{.ranks = 2, .shards = 1, .handoff_bytes = 0}};
  RankMachine& damaged = study.ranks[1];
  Solver* solver = nullptr;
};

TEST_F(ACommitThatWaitsForEtcd, IsNotAcknowledgedUntilACopyThatIsKnownToBeLostIsMadeAgain) {
  study.await("the damage to be found", [&] { return study.status().ranks[1].stats.repairs > 0; });
  ASSERT_FALSE(solver->outcome());
  damaged.node().commit_disk_delay = 300ms;
  study.etcd.set_available(true);
  ASSERT_TRUE(study.finish(*solver).counted);
  EXPECT_TRUE(Autopsy(study).fully_replicated());
}

TEST_F(ACommitThatWaitsForEtcd, KeepsTheCheckerFromCallingItsDamagedDiskRepaired) {
  study.world.run_for(1500ms);
  study.checker.note_repaired_disks();
  EXPECT_TRUE(study.checker.harmed().contains(damaged.name()));
}

TEST(LostCopies, HandoffsThatHaveBecomeTheLastAreReadAgainAtOnce) {
  Shape shape{.ranks = 4, .runs = 100, .shards = 4};
  shape.rank_timeout = 1h;
  SimulatedStudy study(shape);
  study.complete_runs(0, 1);
  for (RankMachine& rank : study.ranks) rank.node().load_delay = 1h;
  study.ranks[0].start();
  study.complete_runs(1, 100);
  const std::vector<RankMachine*> keepers = study.keepers();
  ASSERT_GE(keepers.size(), 2);
  const auto damage_found = [&] {
    uint64_t found = 0;
    for (const coordinator::RankHealth& rank : study.status().ranks) found += rank.stats.repairs;
    return found;
  };
  for (RankMachine* keeper : keepers) {
    study.checker.harm(*keeper);
    keeper->disk().misreading = SimulatedDisk::Misreading::kWrongByte;
    keeper->disk().misread_prefix = "handoff-";
  }
  study.world.run_for(2s);
  const uint64_t by_the_scrub = damage_found();
  keepers.back()->kill();
  study.world.run_for(2s);
  EXPECT_GT(damage_found(), by_the_scrub + 50);
}

}  // namespace
}  // namespace quorra::simulated
