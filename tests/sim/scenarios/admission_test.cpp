// However many runs are under way, an admission outlasts its leader (journal/cost-of-a-run.md).
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

constexpr RunId kUnderWay = 50, kNew = 60;

class AmongLongRuns : public testing::Test {
 protected:
  AmongLongRuns() {
    for (RunId run = 0; run < kUnderWay; ++run) study.start_run(run, 1, {.mesh = 0, .senders = 1});
    study.world.run_for(20s);
  }

  Solver& admit(RunId run) {
    Solver& solver = study.launch(run, {.mesh = 0, .senders = 1, .stop_after_steps = 1});
    study.await("its admission", [&] { return solver.admitted(); });
    return solver;
  }

  SimulatedStudy study{{.coordinators = 2, .runs = 100}};
};

TEST_F(AmongLongRuns, AnAdmissionIsRecordedThoughNothingIsCommitted) {
  admit(kNew);
  study.world.run_for(3s);
  EXPECT_TRUE(study.status().progress.contains(kNew));
}

TEST_F(AmongLongRuns, AReaderSeesWhoeverHasBeenAdmitted) {
  admit(kNew);
  EXPECT_EQ(study.state_of(kNew), protocol::RunState::kRunning);
}

TEST_F(AmongLongRuns, AShortOneIsNotKeptWaiting) {
  Solver& solver = study.launch(kNew, {.senders = 1, .steady = true});
  const Time began = study.world.now();
  EXPECT_TRUE(study.finish(solver).counted);
  EXPECT_LT(study.world.now() - began, 500ms);
}

TEST_F(AmongLongRuns, OneWhoseLeaderDiesAtOnceCounts) {
  Solver& solver = admit(kNew);
  study.leader()->node().kill();
  EXPECT_TRUE(study.finish(solver).counted);
}

TEST_F(AmongLongRuns, TheNextLeaderKnowsOfOneThatDiedWithTheLast) {
  admit(kNew).kill();
  study.leader()->node().kill();
  // Not after a fixed time, since that leader soon and rightly gives the dead run up.
  study.await(
      "the next leader", [&] { return study.leader() && study.leader()->health().serving; }, 10s);
  EXPECT_EQ(study.state_of(kNew), protocol::RunState::kRunning);
}

TEST_F(AmongLongRuns, ADuplicateOrAnotherMeshIsNeverAdmitted) {
  admit(kNew);
  for (Solver* solver : {&study.launch(kNew), &study.launch(kNew + 1, {.mesh = 1})}) {
    bool was_admitted = false;
    study.await("its refusal", [&] {
      was_admitted |= solver->admitted();
      return solver->outcome().has_value();
    });
    EXPECT_FALSE(was_admitted);
  }
}

TEST_F(AmongLongRuns, ARetryOfOneThatDiedAtOnceCounts) {
  admit(kNew).kill();
  EXPECT_TRUE(study.finish(study.launch(kNew)).counted);
}

}  // namespace
}  // namespace quorra::simulated
