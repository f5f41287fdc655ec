// Recovery is prompt, and never waits for ever on one rank.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

constexpr Duration kForEver = 100h;

coordinator::RankHealth health_of(SimulatedStudy& study, const RankMachine& rank) {
  if (const CoordinatorMachine* leader = study.leader()) {
    for (const coordinator::RankHealth& health : leader->health().ranks) {
      if (health.card.name == rank.name()) return health;
    }
  }
  return {};
}

bool is_slow(SimulatedStudy& study, const RankMachine& rank) {
  return health_of(study, rank).state == coordinator::RankHealth::State::kSlow;
}

uint32_t shards_on(SimulatedStudy& study, const RankMachine& rank) {
  const coordinator::RankHealth health = health_of(study, rank);
  return health.primaries + health.backups;
}

uint64_t placement_version(SimulatedStudy& study) {
  uint64_t version = 0;
  study.submit({},
               [&](const protocol::LedgerState& ledger) { version = ledger.placement_version(); });
  return version;
}

// Its shards have checkpoints and truncated logs, so a new holder must download one.
struct Moving : testing::Test {
  static constexpr RunId kRuns = 40;

  Moving() {
    study.complete_runs(0, kRuns);
    study.world.run_for(5s);
  }

  // Until the rank is the primary of that many shards. It must never be called slow meanwhile.
  void await_share(const RankMachine& rank, uint32_t primaries, Duration timeout) {
    study.await(
        "a share for " + rank.name(),
        [&] { return is_slow(study, rank) || health_of(study, rank).primaries >= primaries; },
        timeout);
    EXPECT_FALSE(is_slow(study, rank));
  }

  void expect_commits_soon_after_a_shedding() {
    study.ranks[2].node().work_time = 100ms;
    RunId run = kRuns;
    for (; !is_slow(study, study.ranks[2]); ++run) study.complete_runs(run, run + 1);
    const Time shed = study.world.now();
    study.complete_runs(run, run + 2);
    EXPECT_LT(seconds(study.world.now() - shed), 10);
  }

  SimulatedStudy study{{.ranks = 3, .runs = 200, .shards = 12, .checkpoint_log_ratio = 0.01}};
};

TEST_F(Moving, RankWhoseCopyingHangsHoldsUpNoOtherMove) {
  study.add_rank().node().background_delay = kForEver;
  study.world.run_for(1s);
  await_share(study.add_rank(), 3, 60s);
}

// The drain needs its copies, so they cannot simply be given up.
TEST_F(Moving, CopyingThatHangsIsNoticedThoughTheLeaderKeepsChanging) {
  RankMachine& hung = study.add_rank();
  hung.node().background_delay = kForEver;
  study.world.run_for(200ms);
  study.submit({protocol::Drain{study.ranks[0].name()}});
  const auto is_noticed = [&] { return is_slow(study, hung); };
  for (int change = 0; change < 2; ++change) {
    ASSERT_FALSE(study.world.run_until(is_noticed, 10s)) << "it must take all three leaders";
    study.leader()->start();
  }
  study.await("it to be called slow", is_noticed, 15s);
}

TEST_F(Moving, SourceThatHangsIsExchangedForAnother) {
  study.ranks[0].node().background_delay = kForEver;
  await_share(study.add_rank(), 3, 25s);
}

TEST_F(Moving, MoveThatMakesProgressMayTakeAsLongAsItNeeds) {
  RankMachine& newcomer = study.add_rank();
  newcomer.node().background_delay = 14s;
  const Time joined = study.world.now();
  await_share(newcomer, 3, 200s);
  EXPECT_GT(study.world.now() - joined, 25s);
}

TEST_F(Moving, PinnedEpochCanStillBeReadWhereItWas) {
  const View unbuffered = study.try_view(5s, 60s).value();
  const Snapshot before = study.try_read(unbuffered).value();
  study.complete_runs(kRuns, kRuns + 40);
  for (int added = 0; added < 9; ++added) study.add_rank();
  study.world.run_for(30s);
  EXPECT_EQ(study.try_read(unbuffered).value().maps, before.maps);
  study.await_rest();
}

// No further checkpoint falls due, since commits do wait for those that are long overdue.
TEST_F(Moving, CommitsGoOnWhileASlowRanksBackupsLoad) {
  for (RankMachine& rank : study.ranks) {
    rank.checkpoint_log_ratio = 1e6;
    rank.start();
  }
  study.world.run_for(5s);
  ASSERT_TRUE(study.status().fully_replicated);
  for (RankMachine& rank : study.ranks) rank.node().background_delay = rank.node().load_delay = 20s;
  expect_commits_soon_after_a_shedding();
}

TEST_F(Moving, CommitsAndCheckpointsGoOnWhileASlowRanksBackupsLoad) {
  for (RankMachine& rank : study.ranks) rank.node().load_delay = 20s;
  expect_commits_soon_after_a_shedding();
}

TEST_F(Moving, CheckpointsThatCommitsWaitForOvertakeBackgroundWork) {
  for (RankMachine& rank : study.ranks) rank.node().background_queue = kForEver;
  for (RunId run = kRuns; run < study.shape.runs; ++run) {
    const Solver& solver = study.launch(run);
    study.await("a run, with logs overgrown", [&] { return solver.counted(); });
  }
}

TEST_F(Moving, RankThatIsSilentForLessThanItsTimeoutKeepsItsShards) {
  const uint64_t version = placement_version(study);
  study.ranks[0].node().pause();
  study.world.run_for(2300ms);
  study.ranks[0].node().resume();
  study.await_rest();
  EXPECT_EQ(placement_version(study), version);
}

TEST_F(Moving, CopiesThatCommitsWaitForOvertakeBackgroundWork) {
  for (RankMachine& rank : study.ranks) rank.node().background_delay = kForEver;
  study.ranks[0].cut_power();
  const Time failed = study.world.now();
  study.complete_runs(kRuns, kRuns + 1);
  EXPECT_LT(seconds(study.world.now() - failed), 5);
}

// On busy machines any rank's work is quick now and then, but mostly has to wait.
TEST(ShedRank, ReturnsOnceItIsAsQuickAsItsBusyPeers) {
  SimulatedStudy study({.ranks = 4, .runs = 400});
  RankMachine& shed = study.ranks[2];
  shed.node().work_time = 100ms;
  for (RunId run = 0; !is_slow(study, shed); ++run) study.complete_runs(run, run + 1);
  for (int tenth = 0; tenth < 900 && is_slow(study, shed); ++tenth) {
    for (RankMachine& rank : study.ranks) rank.node().work_time = tenth / 20 % 5 ? 60ms : 1ms;
    study.world.run_for(100ms);
  }
  EXPECT_FALSE(is_slow(study, shed));
}

TEST(JoiningRank, IsNotCalledSlowForTheWorkOfTakingOnShards) {
  SimulatedStudy study({.runs = 400, .shards = 36, .checkpoint_log_ratio = 1e6});
  study.complete_runs(0, 2);
  RankMachine& newcomer = study.add_rank();
  study.await("its first shard", [&] { return shards_on(study, newcomer) > 0; });
  newcomer.node().work_time = 10ms;
  newcomer.node().background_delay = 25s;
  const Time began = study.world.now();
  for (RunId run = 2; study.world.now() - began < 15s; ++run) {
    study.complete_runs(run, run + 1);
    ASSERT_FALSE(is_slow(study, newcomer));
  }
}

TEST(FewShards, PrimaryThatSolversCannotReachIsReplaced) {
  for (uint32_t shards : {1, 2}) {
    SimulatedStudy study({.ranks = 3, .shards = shards});
    study.complete_runs(0, 2);
    Address primary;
    study.submit({}, [&](const protocol::LedgerState& ledger) {
      primary = ledger.members().at(ledger.holders(0).front()).card.address;
    });
    Solver& waiting = study.start_run(2, 1);
    study.fabric.cut(waiting.node().address(), primary);
    study.fabric.cut(primary, waiting.node().address());
    waiting.go_on();
    study.await(
        "the acknowledgment", [&] { return waiting.counted(); }, 12s);
  }
}

// As behind a choked link: no values reach it, and it is never away for long.
TEST(ChokedRank, IsShedThoughItKeepsDroppingOutAndComingBack) {
  SimulatedStudy study({.ranks = 4, .runs = 17, .shards = 12});
  study.complete_runs(0, 2);
  RankMachine& choked = study.ranks[1];
  const Address leader = study.leader()->node().address();
  for (RunId run = 2; run < 17 && shards_on(study, choked) > 0; ++run) {
    Solver& solver = study.launch(run);
    study.fabric.cut(solver.node().address(), choked.node().address());
    study.fabric.cut(leader, choked.node().address());
    study.fabric.reset_links(choked.node());
    study.world.run_for(700ms);
    study.fabric.heal(leader, choked.node().address());
    study.world.run_for(300ms);
  }
  EXPECT_EQ(shards_on(study, choked), 0);
  study.world.run_for(1s);
  for (const Solver& solver : study.solvers) EXPECT_TRUE(solver.counted());
}

// With nothing else to do it is late only once, which is no reason to shed it.
TEST(ChokedRank, HoldsUpNoLoneRunThatWasUnderWay) {
  SimulatedStudy study({.ranks = 4, .shards = 12});
  study.complete_runs(0, 2);
  Node& choked = study.ranks[1].node();
  const Address leader = study.leader()->node().address();
  Solver& waiting = study.start_run(2, 1);
  study.fabric.cut(waiting.node().address(), choked.address());
  waiting.go_on();
  for (int second = 0; second < 15 && !waiting.outcome(); ++second) {
    study.fabric.cut(leader, choked.address());
    study.fabric.reset_links(choked);
    study.world.run_for(700ms);
    study.fabric.heal(leader, choked.address());
    study.world.run_for(300ms);
  }
  EXPECT_TRUE(waiting.counted());
}

TEST(ChokedRank, TakesTheBlameForAllTheBackupsThatWaitForItsRecords) {
  SimulatedStudy study({.ranks = 12, .runs = 20, .shards = 48});
  study.complete_runs(0, 2);
  RankMachine& choked = study.ranks[5];
  for (RunId run = 2; run < 8 && !is_slow(study, choked); ++run) {
    for (const RankMachine& peer : study.ranks) {
      study.fabric.cut(choked.node().address(), peer.node().address());
    }
    Solver& solver = study.launch(run);
    study.world.run_for(1900ms);
    study.fabric.heal();
    study.finish(solver);
  }
  for (const RankMachine& rank : study.ranks) EXPECT_EQ(is_slow(study, rank), &rank == &choked);
}

TEST(SlowHost, LosesTheShardsOfAllItsRanks) {
  SimulatedStudy study({.ranks = 6, .ranks_per_host = 2, .runs = 40, .shards = 24});
  study.complete_runs(0, 2);
  study.ranks[2].node().work_time = study.ranks[3].node().work_time = 300ms;
  const Time slowed = study.world.now();
  for (RunId run = 2; run < 40 && study.world.now() - slowed < 10s; ++run) {
    study.complete_runs(run, run + 1);
  }
  EXPECT_TRUE(is_slow(study, study.ranks[2]));
  EXPECT_TRUE(is_slow(study, study.ranks[3]));
}

TEST(SilentLeader, SuccessorIsFoundAsSoonAsItIsElected) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedStudy study({.seed = seed, .coordinators = 3});
    Solver& running = study.start_run(0, 1);
    study.world.run_for(1s + study.world.around(500ms));
    study.leader()->node().cut_power();
    running.go_on();
    study.await("a successor", [&] { return study.leader() != nullptr; });
    study.await(
        "the acknowledgment", [&] { return running.counted(); }, 1s);
  }
}

struct CutFromSolvers : testing::Test {
  void cut() {
    for (Solver* solver : running) study.fabric.cut(leader.address(), solver->node().address());
  }

  SimulatedStudy study{{.coordinators = 3}};
  std::vector<Solver*> running{&study.start_run(0, 1), &study.start_run(1, 1)};
  Node& leader = study.leader()->node();
};

TEST_F(CutFromSolvers, LeaderMakesWayWithinSeconds) {
  study.world.run_for(2s);
  cut();
  const Time failed = study.world.now();
  EXPECT_TRUE(study.finish(*running[0]).counted);
  EXPECT_LT(seconds(study.world.now() - failed), 8);
}

TEST_F(CutFromSolvers, LeaderStaysThroughHiccups) {
  const Term term = study.leader()->health().term;
  for (int hiccup = 0; hiccup < 10; ++hiccup) {
    study.world.run_for(2s + study.world.around(500ms));
    cut();
    study.world.run_for(3500ms);
    study.fabric.heal();
  }
  EXPECT_EQ(study.leader()->health().term, term);
}

// Nothing will run there again to finish the job.
TEST(Recovery, RankRetiresOnlyOnceItsShardsAreDeletedForGood) {
  for (const Duration delay : {0s, 2s}) {
    SimulatedStudy study({});
    study.complete_runs(0, 2);
    RankMachine& drained = study.ranks[0];
    drained.node().background_delay = delay;
    study.submit({protocol::Drain{drained.name()}});
    study.await("it to retire", [&] { return drained.retired(); });
    for (const auto& [name, contents] : drained.disk().durable_image()) {
      EXPECT_FALSE(name.starts_with("shard-")) << name;
    }
  }
}

}  // namespace
}  // namespace quorra::simulated
