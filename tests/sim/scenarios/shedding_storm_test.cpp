// Shedding makes heirs load, and a rank that loads is slow to answer. That must not feed itself.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

void set_cut(SimulatedStudy& study, const Node& a, const Node& b, bool cut) {
  for (const auto& [from, to] : {std::pair(&a, &b), std::pair(&b, &a)}) {
    if (cut) {
      study.fabric.cut(from->address(), to->address());
    } else if (!study.fabric.reaches(from->address(), to->address())) {
      study.fabric.heal(from->address(), to->address());
    }
  }
}

// Every rank has just been restarted, under a crowd of runs that are under way.
class Restart {
 public:
  Restart(uint64_t seed, size_t stalled_solvers)
      : study_({.seed = seed,
                .ranks = 12,
                .runs = kRuns,
                .shards = 24,
                .staged_runs = kRuns,
                .silence_timeout = 2min}),
        stalled_solvers_(stalled_solvers) {
    study_.complete_runs(0, 2);
    study_.await_rest();
    for (RunId run = 2; run < kRuns; ++run) crowd_.push_back(&study_.start_run(run, 1));
    for (RankMachine& rank : study_.ranks) {
      rank.kill();
      rank.node().load_delay = 5s + 1s * study_.world.below(50);
      rank.start();
    }
    study_.world.run_for(1s);
    for (Solver* solver : crowd_) solver->go_on();
  }

  // Returns how often a rank was shed before every run had counted.
  size_t play() {
    size_t sheddings = 0;
    std::map<RankName, bool> shed;
    for (size_t second = 0; second < 300 && !is_over(); ++second) {
      hold_up_answers();
      for (size_t i = 0; i < stalled_solvers_; ++i)
        (second + i) % 6 == 0 ? crowd_[i]->node().resume() : crowd_[i]->node().pause();
      study_.world.run_for(1s);
      for (const coordinator::RankHealth& rank : study_.status().ranks) {
        const bool is_shed = rank.state == coordinator::RankHealth::State::kSlow;
        sheddings += !std::exchange(shed[rank.card.name], is_shed) && is_shed;
      }
    }
    EXPECT_TRUE(is_over());
    return sheddings;
  }

 private:
  static constexpr RunId kRuns = 18;

  bool is_over() const { return std::ranges::all_of(crowd_, &Solver::counted); }

  // A rank answers no solver while it loads, and then gets round to four of them each second.
  void hold_up_answers() {
    for (RankMachine& rank : study_.ranks) {
      size_t& answered = answered_[rank.name()];
      answered = rank.node().still_delayed() ? 0 : answered + 4;
      for (size_t i = 0; i < crowd_.size(); ++i)
        set_cut(study_, rank.node(), crowd_[i]->node(), i >= answered);
    }
  }

  SimulatedStudy study_;
  const size_t stalled_solvers_;
  std::vector<Solver*> crowd_;
  std::map<RankName, size_t> answered_;
};

// A known issue: some are still shed, as late. Every run must count all the same.
TEST(SheddingStorm, NobodyIsShedWhenAllRanksRestartUnderACrowd) {
  size_t sheddings = 0;
  for (uint64_t seed = 1; seed <= 3; ++seed) {
    for (const size_t stalled : {0, 4}) sheddings += Restart(seed, stalled).play();
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(sheddings, 0), "sheddings");
}

// Those that wait for a slot keep asking for routes, and say each time that they reach the rank.
TEST(SheddingStorm, CrowdThatWaitsBehindRunsThatAreCutOffIsServedAtLast) {
  for (const bool unbuffered : {false, true}) {
    SimulatedStudy study({.ranks = 4, .runs = 16, .shards = 8, .staged_runs = 2});
    study.complete_runs(0, 2);
    study.await_rest();
    for (RunId run = 2; run < 4; ++run)
      set_cut(study, study.launch(run, {.unbuffered = unbuffered}).node(), study.ranks[1].node(),
              true);
    study.world.run_for(1s);
    for (RunId run = 4; run < 16; ++run) study.launch(run);
    const auto has_ended = [](const Solver& solver) { return solver.outcome().has_value(); };
    study.await(
        "every outcome", [&] { return std::ranges::all_of(study.solvers, has_ended); }, 10min);
    for (const Solver& solver : study.solvers) EXPECT_TRUE(solver.counted() || solver.unbuffered());
  }
}

TEST(SheddingStorm, ManyHostsThatAreTrulyCutOffAreStillGoneRound) {
  SimulatedStudy study({.ranks = 12, .shards = 24});
  study.complete_runs(0, 2);
  study.await_rest();
  for (RankMachine& rank : study.ranks) rank.node().load_delay = 5s;
  for (RunId run = 2; run < 6; ++run) {
    const Solver& solver = study.launch(run);
    for (size_t rank = 0; rank < 5; ++rank)
      set_cut(study, solver.node(), study.ranks[rank].node(), true);
    study.await(
        "the run to count", [&] { return solver.counted(); }, 5min);
    study.world.run_for(20s);
  }
}

}  // namespace
}  // namespace quorra::simulated
