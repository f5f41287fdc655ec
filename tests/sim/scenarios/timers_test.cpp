// An outage stops the timers that find dead and hung solvers. It neither restarts them, nor uses
// up a live solver's time.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/simulated_study.h"
#include "study/timeouts.h"

namespace quorra::simulated {
namespace {

using testing::HasSubstr;

struct Outage {
  const char* name;
  void (*inflict)(SimulatedStudy&);
};

void restart_leader(SimulatedStudy& study) { study.leader()->start(); }

void unplug_leader(SimulatedStudy& study) {
  CoordinatorMachine& leader = *study.leader();
  leader.node().cut_power();
  study.world.run_for(4s);
  leader.start();
}

void restart_rank(SimulatedStudy& study) {
  study.ranks[0].kill();
  study.world.run_for(2s);
  study.ranks[0].start();
}

void stop_etcd(SimulatedStudy& study) {
  study.etcd.set_available(false);
  study.world.run_for(5s);
  study.etcd.set_available(true);
}

void restart_everything(SimulatedStudy& study) {
  study.cut_all_power();
  study.etcd.forget_everything();
  study.start_all();
}

const Outage kOutages[] = {{"LeaderRestarts", restart_leader},
                           {"LeaderIsUnplugged", unplug_leader},
                           {"RankRestarts", restart_rank},
                           {"EtcdStops", stop_etcd},
                           {"EverythingRestarts", restart_everything}};

class RepeatedOutages : public testing::TestWithParam<Outage> {
 protected:
  void serve_and_fail(Duration serving) {
    study.world.run_for(serving);
    GetParam().inflict(study);
    study.query();
  }

  SimulatedStudy study{{.silence_timeout = 30s, .step_timeout = 120s}};
};

// So many runs, so far from their ends, that the leader lets them rest.
class RestingRuns : public testing::TestWithParam<Outage> {
 protected:
  RestingRuns() {
    for (RunId run = 0; run < study.shape.runs; ++run) study.launch(run, {.step_time = 1s});
    study.world.run_for(15s);
  }

  // The most steps by which the leader's news of some run is out of date, over the next seconds.
  uint32_t stalest_news() {
    uint32_t stalest = 0;
    for (int look = 0; look < 12; ++look) {
      study.world.run_for(500ms);
      for (const auto& [run, share] : study.leader()->health().progress) {
        const auto slabs = static_cast<uint32_t>(std::lround(share * study.shape.steps));
        stalest = std::max(stalest, study.solvers[run].steps_sent() - slabs);
      }
    }
    return stalest;
  }

  SimulatedStudy study{{.runs = 40, .shards = 3, .steps = 120, .silence_timeout = 30s}};
};

TEST_P(RestingRuns, OutliveAnOutage) {
  EXPECT_GE(stalest_news(), 4u);
  ASSERT_TRUE(std::ranges::all_of(study.solvers, &Solver::computing));
  GetParam().inflict(study);
  study.world.run_for(5min);
  for (Solver& solver : study.solvers) {
    // Its steps take a random time, which no server can shorten.
    study.await(
        "it to be computed", [&] { return !solver.computing(); }, 2h);
    EXPECT_TRUE(study.finish(solver).counted);
  }
}

TEST_P(RestingRuns, OneThatVanishesIsGivenUpWithinARestOfItsTimeout) {
  study.solvers[0].node().cut_power();
  study.world.run_for(20s);
  GetParam().inflict(study);
  study.query();
  EXPECT_EQ(study.state_of(0), protocol::RunState::kRunning);
  study.world.run_for(12s + study::kLongestRest);
  EXPECT_EQ(study.state_of(0), protocol::RunState::kWaiting);
  EXPECT_EQ(study.state_of(1), protocol::RunState::kRunning);
}

INSTANTIATE_TEST_SUITE_P(, RestingRuns, testing::ValuesIn(kOutages),
                         [](const auto& info) { return info.param.name; });

TEST_P(RepeatedOutages, DeadRunIsGivenUpOnceTheStudyHasServedForItsTimeout) {
  study.start_run(0, 1).kill();
  serve_and_fail(20s);
  EXPECT_EQ(study.state_of(0), protocol::RunState::kRunning);
  study.world.run_for(12s);
  EXPECT_EQ(study.state_of(0), protocol::RunState::kWaiting);
}

TEST(Timers, RunThatDiesLateInAStepIsJudgedByItsSilence) {
  SimulatedStudy study({.silence_timeout = 30s, .step_timeout = 60s});
  Solver& solver = study.start_run(0, 1);
  study.checker.excuse(solver.token());
  study.world.run_for(45s);
  solver.node().cut_power();
  study.world.run_for(25s);
  EXPECT_EQ(study.state_of(0), protocol::RunState::kRunning);
  study.world.run_for(10s);
  EXPECT_EQ(study.state_of(0), protocol::RunState::kWaiting);
}

TEST_P(RepeatedOutages, HungRunIsGivenUp) {
  Solver& hung = study.start_run(0, 1);
  study.checker.excuse(hung.token());
  for (int outage = 0; outage < 4; ++outage) serve_and_fail(20s);
  EXPECT_FALSE(hung.outcome());
  for (int outage = 0; outage < 4; ++outage) serve_and_fail(20s);
  ASSERT_TRUE(hung.outcome());
  EXPECT_THAT(hung.outcome()->reason, HasSubstr("no progress for 120 s, after 1 of 3"));
}

TEST_P(RepeatedOutages, EachStepOfASlowRunHasTheWholeTimeout) {
  Solver& slow = study.launch(0, {.step_time = 0s, .stop_after_steps = 0});
  study.world.run_for(1s);
  for (int step = 0; step < 3; ++step) {
    for (int outage = 0; outage < 4; ++outage) serve_and_fail(20s);
    slow.go_on(1);
  }
  EXPECT_TRUE(study.finish(slow).counted);
}

TEST_P(RepeatedOutages, SilenceIsForgottenOnceTheSolverIsHeard) {
  Solver& fitful = study.start_run(0, 1);
  for (int term = 0; term < 3; ++term) {
    study.fabric.isolate(fitful.node().address());
    study.world.run_for(20s);
    study.fabric.heal();
    serve_and_fail(6s);
  }
  EXPECT_TRUE(study.finish(fitful).counted);
}

INSTANTIATE_TEST_SUITE_P(, RepeatedOutages, testing::ValuesIn(kOutages),
                         [](const auto& info) { return info.param.name; });

TEST(Timers, SolverWhoseTimeIsNearlyUpMayStillFindTheNextLeader) {
  SimulatedStudy study({.silence_timeout = 30s});
  Solver& cut_off = study.start_run(0, 1);
  study.fabric.isolate(cut_off.node().address());
  study.world.run_for(29s);
  restart_leader(study);
  study.world.run_for(3s);
  study.fabric.heal();
  EXPECT_TRUE(study.finish(cut_off).counted);
}

TEST(Timers, FinishedRunIsNotBlamedForCommitsThatOutagesKeepUndoing) {
  for (const Outage& outage : kOutages) {
    SimulatedStudy study({.ranks = 2, .silence_timeout = 3s, .step_timeout = 30s});
    Solver& finished = study.start_run(0, 1);
    for (const RankMachine& rank : study.ranks) {
      study.fabric.cut(finished.node().address(), rank.node().address());
    }
    finished.go_on();
    for (int repeat = 0; repeat < 5; ++repeat) {
      study.world.run_for(20s);
      outage.inflict(study);
    }
    study.fabric.heal();
    EXPECT_TRUE(study.finish(finished).counted) << outage.name;
  }
}

TEST(Timers, FinishedRunIsNotBlamedForRanksThatCannotReachEachOther) {
  SimulatedStudy study({.ranks = 2, .silence_timeout = 3s, .step_timeout = 30s});
  Solver& finished = study.start_run(0, 1);
  study.fabric.cut(study.ranks[0].node().address(), study.ranks[1].node().address());
  finished.go_on();
  study.world.run_for(100s);
  study.fabric.heal();
  EXPECT_TRUE(study.finish(finished).counted);
}

TEST(Timers, RankWithALongTimeoutIsGivenUpThoughTheLeaderKeepsChanging) {
  SimulatedStudy study({.rank_timeout = 60s});
  study.complete_runs(0, 1);
  study.ranks[0].cut_power();
  Solver& waiting = study.launch(1);
  const auto holds_shards = [&] {
    return Autopsy(study).ledger().appended().loads().contains(study.ranks[0].name());
  };
  for (int change = 0; change < 4; ++change) {
    EXPECT_TRUE(change >= 2 || holds_shards());
    restart_leader(study);
    study.world.run_for(20s);
  }
  EXPECT_FALSE(holds_shards());
  EXPECT_TRUE(waiting.counted());
}

TEST(Timers, SlowRunsAddLittleToTheLedger) {
  SimulatedStudy study({});
  const auto entries = [&] { return study.leader()->health().published; };
  for (RunId run = 0; run < 4; ++run) study.start_run(run, 1);
  const uint64_t before = entries();
  study.world.run_for(30min);
  EXPECT_LT(entries() - before, 250);
}

TEST(Timers, LedgerOfAHealthyStudyDoesNotGrowWithItsSteps) {
  for (const Duration step_time : {5s, 150s}) {
    SimulatedStudy study({.shards = 3, .steps = 20});
    const auto entries = [&] { return study.leader()->health().published; };
    for (RunId run = 0; run < 2; ++run) study.start_run(run, 0);
    study.world.run_for(2s);
    const uint64_t before = entries();
    for (uint32_t step = 1; step < study.shape.steps; ++step) {
      for (Solver& solver : study.solvers) solver.go_on(1);
      study.world.run_for(step_time);
    }
    EXPECT_EQ(entries(), before) << "with steps of " << seconds(step_time) << " s";
    for (Solver& solver : study.solvers) EXPECT_TRUE(study.finish(solver).counted);
  }
}

// A solver whose buffer is full cannot go on without the servers.
TEST(Timers, OutageLongerThanTheStepTimeoutIsNotHeldAgainstASolver) {
  SimulatedStudy study({.step_timeout = 60s});
  Solver& waiting = study.start_run(0, 1);
  study.world.run_for(30s);
  study.cut_all_power();
  study.world.run_for(5min);
  study.start_all();
  study.world.run_for(25s);
  EXPECT_TRUE(study.finish(waiting).counted);
}

bool is_fenced(SimulatedStudy& study, const Solver& solver) {
  return !Autopsy(study).ledger().appended().find(solver.token())->open();
}

// As on an overloaded machine.
TEST(DeadRun, IsNoticedByALeaderThatKeepsPausing) {
  SimulatedStudy study({.coordinators = 1, .silence_timeout = 30s});
  Solver& dead = study.start_run(0, 1);
  Solver& live = study.start_run(1, 1);
  dead.kill();
  dead.node().cut_power();
  for (int pause = 0; pause < 9; ++pause) {
    study.coordinators[0].node().pause();
    study.world.run_for(1100ms);
    study.coordinators[0].node().resume();
    study.world.run_for(4s);
  }
  EXPECT_TRUE(is_fenced(study, dead));
  EXPECT_TRUE(study.finish(live).counted);
}

TEST(DeadRun, IsNoticedWhileRestartedRanksLoad) {
  SimulatedStudy study({.silence_timeout = 15s});
  study.complete_runs(1, 3);
  Solver& dead = study.start_run(0, 1);
  dead.kill();
  dead.node().cut_power();
  for (RankMachine& rank : study.ranks) {
    rank.node().load_delay = 24s;
    rank.start();
  }
  study.world.run_for(20s);
  EXPECT_TRUE(is_fenced(study, dead));
}

}  // namespace
}  // namespace quorra::simulated
