// The high-water mark has each run before anybody is told that it counts.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::HasSubstr;
using testing::SizeIs;

using Disks = std::array<SimulatedDisk::Image, 2>;

Disks disks_of(const SimulatedStudy& study) {
  return {study.ranks[0].disk().image(), study.ranks[1].disk().image()};
}

void expect_refusal_after_going_back_to(SimulatedStudy& study, const Disks& old) {
  study.cut_all_power();
  study.etcd.forget_everything();
  for (const size_t rank : {0, 1}) {
    study.checker.harm(study.ranks[rank]);
    study.ranks[rank].swap_disk(old[rank]);
  }
  study.start_all();
  EXPECT_FALSE(study.try_view(10s));
  EXPECT_THAT(study.complaint(), HasSubstr("old copies"));
}

TEST(Witness, ExposesDisksThatGoBackAtTheMomentOfAnAcknowledgment) {
  for (uint64_t seed = 1; seed <= 5; ++seed) {
    SimulatedStudy study({.seed = seed, .ranks = 2});
    Solver& solver = study.start_run(0, 1);
    study.world.run_for(2s);
    const Disks old = disks_of(study);
    solver.go_on();
    ASSERT_TRUE(study.finish(solver).counted);
    expect_refusal_after_going_back_to(study, old);
  }
}

// The twin is the same study, in which the first leader went on. It stands for a deposed leader's
// entries, which may be any number.
TEST(Witness, ExposesDisksWithALongerLedgerOfAnEarlierLeader) {
  for (const uint32_t ranks_per_host : {1, 2}) {
    const Shape shape{.ranks = 2, .ranks_per_host = ranks_per_host};
    SimulatedStudy twin(shape), study(shape);
    twin.complete_runs(0, 1);
    for (uint32_t claim = 100; claim < 150; ++claim)
      twin.submit({protocol::Claim{5, claim, "a launcher"}});
    study.complete_runs(0, 1);
    study.leader()->node().kill();
    study.complete_runs(1, 2);
    study.world.run_for(2s);
    ASSERT_GT(twin.status().published, study.high_water_mark.index);
    expect_refusal_after_going_back_to(study, disks_of(twin));
  }
}

TEST(Witness, ThatFailsDuringACommitHoldsBackTheAcknowledgmentButNotTheMaps) {
  SimulatedStudy study({.ranks = 2});
  Solver& solver = study.start_run(0, 1);
  study.world.run_for(2s);
  study.high_water_mark.failing = true;
  solver.go_on();
  study.world.run_for(60s);
  EXPECT_FALSE(solver.outcome());
  EXPECT_THAT(study.complaint(), HasSubstr("cannot write witness/"));
  EXPECT_THAT(study.query().manifest, SizeIs(1));

  study.high_water_mark.failing = false;
  EXPECT_TRUE(study.finish(solver).counted);
}

TEST(Witness, ThatHangsOnTheLeadersHostDelaysARunOnlyForSeconds) {
  SimulatedStudy study({.coordinators = 3});
  study.complete_runs(0, 1);
  study.world.run_for(5s);
  study.leader()->node().commit_disk_delay = 1h;
  const Time began = study.world.now();
  study.complete_runs(1, 3);
  EXPECT_LT(study.world.now() - began, 8s);
}

}  // namespace
}  // namespace quorra::simulated
