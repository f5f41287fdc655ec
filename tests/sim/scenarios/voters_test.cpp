// The leader never makes the study depend on a rank that has already gone.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

// Seed 730021672 of ace7833, with fewer faults. Nothing can be published until the holder is back,
// so a move could only add a second rank that must be.
TEST(Voters, SpareThatDiesWhileAHolderIsMissingIsNotNeededOnceThatIsBack) {
  for (const Duration spare_lives : {2s, 10s}) {
    SimulatedStudy study({.ranks = 3, .replicas = 3, .shards = 1});
    study.complete_runs(0, 2);
    const Address holder = study.ranks[2].node().address();
    study.fabric.isolate(holder);
    RankMachine& spare = study.add_rank();
    study.world.run_for(spare_lives);
    spare.destroy();
    study.world.run_for(5s);

    study.fabric.rejoin(holder);
    study.complete_runs(2, 4);
  }
}

// After a power cut nobody is caught up, so two voters of three would be too few.
TEST(Voters, TakeoverDoesNotWaitForAVoterThatOnlyEtcdHasHeardOf) {
  SimulatedStudy study({.ranks = 2, .shards = 1});
  study.complete_runs(0, 2);
  RankMachine& spare = study.add_rank();
  study.await("its appointment", [&] {
    return Autopsy(study, Autopsy::Scope::kPresent).ledger().appended().voters().size() == 3;
  });
  study.cut_all_power();
  spare.destroy();
  ASSERT_FALSE(Autopsy(study).votes(spare.name()));

  for (const size_t holder : {0, 1}) study.ranks[holder].start();
  study.coordinators[0].start();
  study.complete_runs(2, 4);
}

// More is lost than `replicas` allows for, but the new holders have yet to vote on anything.
TEST(Voters, OldHoldersServeIfEveryNewOneIsLostJustAsItsMoveReachesEtcd) {
  for (const uint32_t replicas : {1, 2}) {
    for (const bool changes_leader : {false, true}) {
      SimulatedStudy study({.ranks = replicas, .replicas = replicas, .shards = 1});
      study.complete_runs(0, 2);
      std::vector<RankMachine*> heirs;
      std::vector<protocol::Operation> drains;
      for (uint32_t old = 0; old < replicas; ++old) {
        heirs.push_back(&study.add_rank());
        drains.push_back(protocol::Drain{study.ranks[old].name()});
      }
      study.viewer.submit(drains, [](const auto&, auto&) {});
      study.await("the move", [&] {
        const Autopsy now(study, Autopsy::Scope::kPresent);
        return std::ranges::all_of(heirs, [&](RankMachine* heir) {
          return now.ledger().appended().holds(heir->name(), 0);
        });
      });
      for (RankMachine* heir : heirs) study.checker.harm(*heir), heir->destroy();
      if (changes_leader) study.leader()->start();
      study.world.run_for(5s);

      for (RankMachine* heir : heirs) heir->start();
      study.complete_runs(2, 4);
      EXPECT_EQ(study.query().manifest.size(), 4);
    }
  }
}

TEST(Voters, SpareIsNotDismissedInFavourOfAHolderThatHasFallenSilent) {
  SimulatedStudy study({.ranks = 3, .shards = 1});
  study.complete_runs(0, 2);
  RankName backup, spare;
  study.submit({}, [&](const protocol::LedgerState& ledger) {
    backup = ledger.holders(0).back();
    for (const RankName& name : ledger.voters()) {
      if (!ledger.loads().contains(name)) spare = name;
    }
  });
  const Address away = std::ranges::find(study.ranks, spare, &RankMachine::name)->node().address();
  study.fabric.isolate(away);
  study.world.run_for(2s);
  RankMachine& lost = *std::ranges::find(study.ranks, backup, &RankMachine::name);
  study.checker.harm(lost);
  lost.destroy();
  study.world.run_for(10s);

  study.fabric.rejoin(away);
  study.complete_runs(2, 4);
}

// The pause is long enough for the ranks' silence to be forgiven, if it begins some time after a
// tick, and too short for the leader to ask them afresh.
TEST(Voters, LeadersPauseIsNoSignOfLifeFromARank) {
  for (const Duration phase : {0ms, 30ms, 60ms}) {
    SimulatedStudy study({.ranks = 3, .coordinators = 1, .shards = 1, .rank_timeout = 30s});
    study.complete_runs(0, 2);
    study.world.run_for(2s + phase);
    const auto ledger = [&] { return Autopsy(study).ledger().appended(); };
    const std::vector<RankName> holders = ledger().holders(0);
    RankName spare;
    for (RankMachine& rank : study.ranks) {
      if (rank.name() == holders.back()) rank.cut_power();
      if (std::ranges::count(holders, rank.name()) == 0) spare = rank.name();
    }
    study.viewer.submit({protocol::Drain{spare}}, [](const auto&, auto&) {});
    study.await("the drain to begin", [&] { return ledger().members().at(spare).draining; });

    Node& leader = study.leader()->node();
    leader.pause();
    study.world.run_for(980ms);
    leader.resume();
    study.world.run_for(2s);
    EXPECT_TRUE(ledger().voters().contains(spare)) << "the dead backup's vote is now needed";
  }
}

// Seed 730014722 of ace7833. The simulation's last fault struck while an earlier one still held a
// rank's disk, and two ranks of three are more than a study can do without.
TEST(Voters, StudyIsNotAtRestWhileARanksDiskStillHangs) {
  SimulatedStudy study({});
  study.complete_runs(0, 2);
  study.await_rest();
  study.world.run_for(1s);
  Node& hung = study.ranks[0].node();
  const Duration usual = std::exchange(hung.work_time, 24h);
  // The takeover must wait for the others, so that the ledger stays as every disk has it.
  for (const size_t other : {1, 2}) study.ranks[other].node().pause();
  study.leader()->start();
  study.world.run_for(1s);
  hung.work_time = usual;
  for (const size_t other : {1, 2}) study.ranks[other].node().resume();

  study.await_rest();
  study.query();
  study.ranks[1].kill();
  Solver& solver = study.launch(2);
  study.await(
      "a failover", [&] { return solver.counted(); }, 10s);
}

// Likewise: it struck just as a rank that had found damage was starting again.
TEST(Voters, StudyIsNotAtRestWhileAFailedRankIsAboutToRestart) {
  SimulatedStudy study({});
  RankMachine& failing = study.ranks[0];
  study.complete_runs(0, 2);
  failing.disk().failing_syncs = true;
  study.complete_runs(2, 3);
  study.await("it to exit", [&] { return !failing.node().running(); });
  failing.disk().failing_syncs = false;

  study.await_rest();
  EXPECT_TRUE(failing.node().running());
}

// Likewise: it struck while the leader still took a restarted rank for a second process.
TEST(Voters, StudyIsNotAtRestUntilARestartedRankHasCaughtUp) {
  SimulatedStudy study({});
  study.complete_runs(0, 2);
  study.world.run_for(2s);
  study.ranks[0].cut_power();
  study.ranks[0].start_elsewhere();

  study.await_rest();
  study.ranks[1].kill();
  Solver& solver = study.launch(2);
  study.await(
      "a failover", [&] { return solver.counted(); }, 10s);
}

}  // namespace
}  // namespace quorra::simulated
