// Overload may delay, but it never feeds itself, and costs no healthy run.
#include <gmock/gmock.h>

#include <ranges>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

constexpr RunId kRuns = 60;

// Each of its solvers stands for hundreds, so a link is as many times dearer than a real one.
class Crowds : public testing::Test {
 protected:
  explicit Crowds(Duration silence_timeout = Shape().silence_timeout)
      : study({.coordinators = 3, .runs = kRuns, .silence_timeout = silence_timeout}) {}

  void gather(uint32_t steps = 1) {
    for (RunId run = 0; run < kRuns; ++run)
      study.launch(run, {.senders = 1, .stop_after_steps = steps});
    study.await(
        "the admissions", [&] { return std::ranges::all_of(study.solvers, &Solver::admitted); },
        200s);
  }

  void queue_for_a_new_leader(Duration greeting_price, Duration lasting) {
    gather();
    study.fabric.greeting_price = greeting_price;
    study.leader()->node().kill();
    study.world.run_for(lasting);
    study.fabric.greeting_price = 0s;
  }

  void finish_all() {
    for (Solver& solver : study.solvers) solver.go_on();
    study.await(
        "every outcome",
        [&] {
          return std::ranges::all_of(study.solvers, [](auto& one) { return !!one.outcome(); });
        },
        600s);
    EXPECT_TRUE(std::ranges::all_of(study.solvers, &Solver::counted));
  }

  void note_term() {
    if (CoordinatorMachine* leader = study.leader(); leader && leader->health().term != 0)
      terms.insert(leader->health().term);
  }

  SimulatedStudy study;
  std::set<Term> terms;
  Ticker watcher{study.add_node("watcher"), 20ms, [this] { note_term(); }};
};

TEST_F(Crowds, ThatWaitForKeyExchangesUnseatNobody) {
  study.await_rest();
  study.fabric.exchange_price = 300ms;
  gather();
  study.leader()->node().kill();
  study.world.run_for(60s);
  finish_all();
  EXPECT_EQ(terms.size(), 2);
}

TEST_F(Crowds, ThatWaitInSilenceForANewLeaderLoseNoRunAndUnseatNobody) {
  queue_for_a_new_leader(60ms, 90s);
  finish_all();
  EXPECT_EQ(terms.size(), 2);
}

TEST_F(Crowds, ThatWaitForLongerThanALinkHasToOpenLoseNoRun) {
  queue_for_a_new_leader(100ms, 400s);
  finish_all();
  EXPECT_EQ(terms.size(), 2);
}

TEST_F(Crowds, ThatWaitForAMinuteToBeGreetedLoseNoRun) {
  queue_for_a_new_leader(330ms, 400s);
  finish_all();
  EXPECT_EQ(terms.size(), 2);
}

class LongLines : public Crowds, public testing::WithParamInterface<int> {};

// The price stays, so the ranks have lines too when the runs finish.
TEST_P(LongLines, AtEveryDoorLoseNoRunAndUnseatNobody) {
  gather();
  study.fabric.greeting_price = GetParam() * 1ms;
  study.leader()->node().kill();
  study.world.run_for(400s);
  finish_all();
  EXPECT_EQ(terms.size(), 2);
}

INSTANTIATE_TEST_SUITE_P(Milliseconds, LongLines, testing::Values(130, 200, 500, 1000, 2000, 4000));

// As on machines that are short of cores. The leader has no backlog.
TEST_F(Crowds, ThatAreSlowToComeBackLoseNoRun) {
  gather();
  for (Solver& solver : study.solvers) solver.node().pause();
  study.leader()->node().kill();
  for (Solver& solver : study.solvers) {
    study.world.run_for(500ms);
    solver.node().resume();
  }
  finish_all();
}

TEST_F(Crowds, OneSolverThatComesAndGoesHidesNoOtherThatHasDied) {
  gather();
  const Duration timeout = study.shape.silence_timeout;
  study.world.run_for(timeout);
  study.solvers.front().kill();
  for (int i = 0; i < 3; ++i) {
    study.solvers.back().node().pause();
    study.world.run_for(timeout / 2 + 100ms);
    study.solvers.back().node().resume();
    study.world.run_for(100ms);
  }
  EXPECT_NE(study.state_of(0), protocol::RunState::kRunning);
}

TEST_F(Crowds, DoNotHideASolverThatHasDied) {
  gather();
  study.fabric.greeting_price = 60ms;
  study.solvers.front().kill();
  study.leader()->node().kill();
  study.world.run_for(60s);
  EXPECT_NE(study.state_of(0), protocol::RunState::kRunning);
}

TEST_F(Crowds, ReplaceALeaderThatIsCutOffFromThemAsSoonAsEver) {
  study.fabric.exchange_price = 50ms;
  gather();
  study.world.run_for(10s);
  const CoordinatorMachine* first = study.leader();
  for (const Solver& solver : study.solvers) {
    study.fabric.cut(solver.node().address(), first->node().address());
    study.fabric.cut(first->node().address(), solver.node().address());
  }
  study.await(
      "another leader", [&] { return study.leader() && study.leader() != first; }, 7s);
  finish_all();
}

class PatientCrowds : public Crowds {
 protected:
  PatientCrowds() : Crowds(study::kDefaultSilenceTimeout) {}
};

TEST_F(PatientCrowds, ReplaceALeaderThatIsAlwaysBehindAndAlsoCutOffFromSome) {
  gather();
  study.world.run_for(10s);
  CoordinatorMachine* first = study.leader();
  const Ticker others(study.add_node("others"), 100ms, [&] {
    for (int i = 0; first->node().backlog() < 1s && i < 3; ++i)
      first->node().door.greetings.join(study.world.now(), 50ms);
  });
  for (const Solver& solver : study.solvers | std::views::take(5)) {
    study.fabric.cut(solver.node().address(), first->node().address());
    study.fabric.cut(first->node().address(), solver.node().address());
  }
  study.await(
      "another leader", [&] { return study.leader() && study.leader() != first; }, 15s);
  study.world.run_for(60s);
  finish_all();
  EXPECT_EQ(terms.size(), 2);
}

TEST(NewLeader, WaitsForRanksThatAreStillArriving) {
  SimulatedStudy study({.ranks = 9, .shards = 9});
  study.complete_runs(0, 2);
  study.await_rest();
  const auto placements = [&] {
    uint64_t version = 0;
    study.submit({}, [&](const auto& ledger) { version = ledger.placement_version(); });
    return version;
  };
  const uint64_t before = placements();
  CoordinatorMachine* first = study.leader();
  for (RankMachine& rank : study.ranks | std::views::drop(5)) rank.node().pause();
  first->node().kill();
  study.await("another leader", [&] { return study.leader() != nullptr; });
  for (RankMachine& rank : study.ranks | std::views::drop(5)) {
    study.world.run_for(600ms);
    rank.node().resume();
  }
  study.await_rest();
  EXPECT_EQ(placements(), before);
}

}  // namespace
}  // namespace quorra::simulated
