// The study goes on while machines fail, join and leave.
#include <gmock/gmock.h>

#include "coordinator/log/election.h"
#include "coordinator/log/etcd_ledger.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::SizeIs;

struct Failure {
  const char* name;
  void (*inflict)(SimulatedStudy&, Node&);
};
const Failure kFailures[] = {
    {"Killed", [](SimulatedStudy&, Node& node) { node.kill(); }},
    {"Unplugged", [](SimulatedStudy&, Node& node) { node.cut_power(); }},
    {"Paused", [](SimulatedStudy&, Node& node) { node.pause(); }},
    {"Isolated", [](SimulatedStudy& study, Node& node) { study.fabric.isolate(node.address()); }},
};

class Failover : public testing::TestWithParam<Failure> {
 protected:
  // The node fails for good while a run is under way.
  void expect_prompt_acknowledgment(const std::function<Node&(SimulatedStudy&)>& victim) {
    for (uint64_t seed = 1; seed <= 20; ++seed) {
      SimulatedStudy study({.seed = seed, .ranks = 4, .coordinators = 3});
      study.complete_runs(0, 3);
      Solver& running = study.start_run(3, 2);
      study.world.run_for(study.world.around(500ms));
      GetParam().inflict(study, victim(study));
      const Time failed = study.world.now();

      EXPECT_TRUE(study.finish(running).counted);
      EXPECT_LT(seconds(study.world.now() - failed), 10) << "seed " << seed;
      EXPECT_THAT(study.query().manifest, SizeIs(4));
    }
  }
};

TEST_P(Failover, RunSurvivesARank) {
  expect_prompt_acknowledgment([](auto& study) -> Node& { return study.ranks[1].node(); });
}

TEST_P(Failover, RunSurvivesTheLeader) {
  expect_prompt_acknowledgment([](auto& study) -> Node& { return study.leader()->node(); });
}

INSTANTIATE_TEST_SUITE_P(, Failover, testing::ValuesIn(kFailures),
                         [](const auto& info) { return info.param.name; });

// The cuts below never heal, and each leaves some way for the study to go on.
TEST(OneWayCut, StudyGoesOnWhenTwoRanksCannotTalk) {
  SimulatedStudy study({.ranks = 4, .shards = 12});
  study.complete_runs(0, 2);
  study.fabric.cut(study.ranks[0].node().address(), study.ranks[1].node().address());
  study.complete_runs(2, 6);
}

TEST(OneWayCut, StudyGoesOnWhenARankCannotHearTheLeader) {
  SimulatedStudy study({.ranks = 4});
  study.complete_runs(0, 2);
  study.fabric.cut(study.leader()->node().address(), study.ranks[1].node().address());
  study.complete_runs(2, 6);
}

TEST(OneWayCut, LeaderThatHearsNoRanksMakesWay) {
  SimulatedStudy study({});
  study.complete_runs(0, 2);
  const Address leader = study.leader()->node().address();
  for (const RankMachine& rank : study.ranks) study.fabric.cut(rank.node().address(), leader);
  study.complete_runs(2, 6);
}

TEST(SlowRank, LosesItsShardsAndGetsThemBackWhenAnotherRankFails) {
  SimulatedStudy study({.ranks = 3, .runs = 40});
  study.complete_runs(0, 2);
  study.ranks[2].node().work_time = 300ms;
  study.complete_runs(2, 30);
  study.submit({},
               [](const protocol::LedgerState& ledger) { EXPECT_THAT(ledger.loads(), SizeIs(2)); });

  study.ranks[0].kill();
  study.complete_runs(30, 32);
}

// For that long, whoever leads is told each second that it cannot read from the first rank.
int changes_of_leader_while_unreadable(SimulatedStudy& study, Duration time, Time since) {
  int changes = 0;
  CoordinatorMachine* last = study.leader();
  for (const Time end = study.world.now() + time; study.world.now() < end;) {
    if (CoordinatorMachine* leader = study.leader()) {
      changes += std::exchange(last, leader) != leader;
      leader->call([since, rank = study.ranks[0].node().address()](coordinator::Coordinator& it) {
        it.note_unreadable({rank}, since);
      });
    }
    study.world.run_for(1s);
  }
  return changes;
}

TEST(Leadership, LeadersThatCannotReadMakeWayEverLessOften) {
  SimulatedStudy study({.coordinators = 2});
  study.complete_runs(0, 2);
  const Time since = study.world.now();
  EXPECT_EQ(changes_of_leader_while_unreadable(study, 10s, since), 1);
  changes_of_leader_while_unreadable(study, 200s, since);
  EXPECT_THAT(study.complaint(), testing::HasSubstr("before maps can be shown"));
  EXPECT_LE(changes_of_leader_while_unreadable(study, 100s, since), 2);
}

TEST(Leadership, LeaderStaysIfReadsFailOnlyNowAndThenOrAtARankThatIsDown) {
  SimulatedStudy study({.coordinators = 2});
  study.complete_runs(0, 2);
  const Term term = study.status().term;
  for (int hiccup = 0; hiccup < 5; ++hiccup)
    changes_of_leader_while_unreadable(study, 4s, study.world.now());
  study.ranks[0].node().pause();
  changes_of_leader_while_unreadable(study, 20s, study.world.now());
  EXPECT_EQ(study.status().term, term);
}

TEST(Leadership, ClientsThatReachOnlyStandbysChangeTheLeaderEverLessOften) {
  SimulatedStudy study({.coordinators = 2});
  study.complete_runs(0, 2);
  const auto terms_in = [&](Duration time, Duration between_complaints) {
    std::set<Term> terms;
    for (Duration passed{}; passed < time; passed += between_complaints) {
      for (CoordinatorMachine& machine : study.coordinators) {
        machine.call([](coordinator::Coordinator& it) {
          if (const auto leader = it.health().leader) it.note_unreachable(leader->url);
        });
      }
      if (study.status().serving) terms.insert(study.status().term);
      study.world.run_for(between_complaints);
    }
    return terms.size();
  };
  EXPECT_EQ(terms_in(60s, 20s), 1);
  EXPECT_EQ(terms_in(14s, 2s), 2);
  terms_in(200s, 2s);
  EXPECT_LE(terms_in(100s, 2s), 3);
}

TEST(Leadership, OneThatCannotRaiseItsMarkLetsOthersWinAndMakesWayAgainIfItWins) {
  SimulatedHighWaterMark read_only;
  SimulatedStudy study({.coordinators = 3});
  study.complete_runs(0, 1);
  CoordinatorMachine& sick = *study.leader();
  read_only = study.high_water_mark;
  read_only.failing = true;
  sick.use_mark(read_only);
  sick.start();
  study.world.run_for(10s);

  for (RunId run = 1; run < 3; ++run) {
    for (CoordinatorMachine& other : study.coordinators) {
      if (&other != &sick) other.node().pause();
    }
    study.await("its election", [&] { return study.leader() == &sick; });
    study.world.run_for(8s);
    for (CoordinatorMachine& other : study.coordinators) {
      if (&other != &sick) other.node().resume();
    }
    Solver& solver = study.launch(run);
    study.await(
        "the acknowledgment", [&] { return solver.counted(); }, 30s);
  }
  for (int failover = 0; failover < 10; ++failover) {
    study.world.run_for(10s);
    Node& leader = study.leader()->node();
    leader.pause();
    study.await("another leader", [&] { return study.leader() != nullptr; });
    EXPECT_NE(study.leader(), &sick);
    leader.resume();
  }
}

TEST(Leadership, SilentLeaderIsVotedOutBeforeItsLeaseEnds) {
  const std::function<void(SimulatedStudy&, Node&)> faults[] = {
      [](SimulatedStudy&, Node& leader) { leader.kill(); },
      [](SimulatedStudy&, Node& leader) { leader.pause(); },
      [](SimulatedStudy& study, Node& leader) { study.fabric.isolate(leader.address()); }};
  for (const auto& strike : faults) {
    SimulatedStudy study({.coordinators = 3});
    Solver& running = study.start_run(0, 2);
    study.world.run_for(3s);
    strike(study, study.leader()->node());
    running.go_on();
    study.await(
        "the acknowledgment", [&] { return running.counted(); }, 2900ms);
  }
}

TEST(Leadership, LeaderKeepsItsPostThroughStallsAndWhileMostVotersHearIt) {
  SimulatedStudy study({.ranks = 5});
  study.complete_runs(0, 1);
  CoordinatorMachine& leader = *study.leader();
  const Term term = leader.health().term;
  for (int stall = 0; stall < 10; ++stall) {
    leader.node().pause();
    study.world.run_for(1200ms);
    leader.node().resume();
    study.world.run_for(330ms);
  }
  for (const size_t rank : {0, 1})
    study.fabric.cut(leader.node().address(), study.ranks[rank].node().address());
  study.world.run_for(30s);
  EXPECT_EQ(leader.health().term, term);
}

TEST(Leadership, DeposedLeaderThatWakesShowsNothingEvenIfEtcdGoesBackToIt) {
  SimulatedStudy study({});
  study.complete_runs(0, 2);
  study.world.run_for(1s);
  Node& deposed = study.leader()->node();
  const size_t changes_before = study.etcd.changes();
  deposed.suspend();
  study.complete_runs(2, 4);

  study.etcd.forget_since(changes_before);
  study.viewer.view({}, [](const View& view) { EXPECT_THAT(view.manifest, SizeIs(4)); });
  deposed.resume();
  study.complete_runs(4, 5);
  EXPECT_THAT(study.query().manifest, SizeIs(5));
}

// The ranks go on echoing its term, and its lease is still fresh by its own clock.
TEST(Leadership, ReadWaitsForEtcdToConfirmTheLeader) {
  SimulatedStudy study({.coordinators = 1});
  study.complete_runs(0, 1);
  const CoordinatorMachine& leader = *study.leader();
  study.fabric.cut(leader.node().address(), Etcd::kAddress);
  EXPECT_FALSE(study.try_view(1s)) << "shown without etcd's confirmation";
  ASSERT_TRUE(leader.health().serving);

  study.fabric.heal();
  EXPECT_THAT(study.query().manifest, SizeIs(1));
}

TEST(Leadership, LeaderResignsByItsOwnClockWhenItCannotRenewItsLease) {
  SimulatedStudy study({.coordinators = 1});
  study.complete_runs(0, 1);
  study.fabric.cut(study.leader()->node().address(), Etcd::kAddress);
  study.world.run_for(4s);
  EXPECT_EQ(study.leader(), nullptr);
}

// The two might be serving another leader, if etcd has forgotten this one.
TEST(Leadership, OneVoterOfThreeCannotReplaceTheOtherTwo) {
  SimulatedStudy study({.ranks = 3, .replicas = 3, .coordinators = 1});
  study.complete_runs(0, 1);
  study.fabric.isolate(study.ranks[0].node().address());
  study.fabric.isolate(study.ranks[1].node().address());
  study.add_rank();
  study.add_rank();
  Solver& waiting = study.launch(1);
  study.world.run_for(30s);
  EXPECT_FALSE(waiting.outcome());

  // Nor may two: with three replicas, both could lose their disks.
  study.fabric.rejoin(study.ranks[0].node().address());
  study.world.run_for(30s);
  EXPECT_FALSE(waiting.outcome());

  study.fabric.rejoin(study.ranks[1].node().address());
  EXPECT_TRUE(study.finish(waiting).counted);
}

TEST(Leadership, LongOutageOfEtcdCostsNoRunningSolver) {
  SimulatedStudy study({});
  Solver& running = study.start_run(0, 1);
  study.etcd.set_available(false);
  running.go_on();
  study.world.run_for(10 * study.shape.silence_timeout);
  EXPECT_FALSE(running.outcome());

  study.etcd.set_available(true);
  EXPECT_TRUE(study.finish(running).counted);
}

TEST(Leadership, SolverCutOffWhileTheStudyIsOutOfOrderIsNotFenced) {
  SimulatedStudy study({.ranks = 2});
  Solver& running = study.start_run(0, 1);
  study.fabric.isolate(study.ranks[1].node().address());
  study.fabric.isolate(running.node().address());
  study.world.run_for(10 * study.shape.silence_timeout);

  study.fabric.heal();
  EXPECT_TRUE(study.finish(running).counted);
}

TEST(Leadership, TakeoverReadsALedgerTooLongForOneAnswerFromEtcd) {
  SimulatedStudy study({});
  study.etcd.most_values_read = 1100;
  for (int entry = 0; entry < 2100; ++entry) study.submit({protocol::ResetFailures{}});
  study.complete_runs(0, 1);

  study.leader()->node().kill();
  study.complete_runs(1, 2);
  EXPECT_THAT(study.query().manifest, SizeIs(2));
}

// A ledger that the leader could not read would be rewritten from the ranks' copies, in chunks.
TEST(Leadership, LargeEntriesAreKeptOutOfThePagesAndAreReadAllTheSame) {
  SimulatedStudy study({});
  const std::vector<protocol::Operation> large(20, protocol::Fence{0, 9, std::string(1000, 'x')});
  for (int entry = 0; entry < 1100; ++entry) {
    study.submit(entry % 100 < 2 ? large
                                 : std::vector<protocol::Operation>{protocol::ResetFailures{}});
  }
  study.world.run_for(10s);
  const std::vector<std::string> before = study.etcd.peek_under("ledger/entries/");
  EXPECT_THAT(before, testing::Each(SizeIs(testing::Le(8 << 10))));
  EXPECT_THAT(study.etcd.peek_under("ledger/large/"), SizeIs(22));

  study.leader()->node().kill();  // a standby has read the first page
  study.complete_runs(0, 1);
  study.cut_all_power();
  study.start_all();
  study.complete_runs(1, 2);
  std::vector<std::string> after = study.etcd.peek_under("ledger/entries/");
  after.resize(before.size());
  EXPECT_EQ(after, before);
}

TEST(Leadership, EntriesThatArePutAheadOfTheHeadAreReadByTheNextLeader) {
  SimulatedStudy study({});
  for (const char letter : {'x', 'y'})
    study.submit({protocol::Fence{0, 9, std::string(200'000, letter)}});
  study.world.run_for(10s);
  const std::vector<std::string> before = study.etcd.peek_under("ledger/entries/");
  EXPECT_THAT(before, testing::Contains(testing::MatchesRegex("ledger/large/[0-9]+/.+")).Times(2));

  study.cut_all_power();
  study.start_all();
  study.complete_runs(0, 1);
  std::vector<std::string> after = study.etcd.peek_under("ledger/entries/");
  after.resize(before.size());
  EXPECT_EQ(after, before);
}

TEST(Leadership, StandbyHasReadMostOfALongLedgerBeforeItTakesOver) {
  SimulatedStudy study({});
  for (int entry = 0; entry < 2100; ++entry) study.submit({protocol::ResetFailures{}});
  study.world.run_for(10s);

  study.etcd.values_read = 0;
  study.leader()->node().kill();
  study.complete_runs(0, 1);
  EXPECT_LT(study.etcd.values_read, 1000);
}

TEST(Leadership, WhatAStandbyHasReadIsCheckedAgainstEtcd) {
  World world(1);
  Fabric fabric(world);
  Node node(fabric, "coordinator");
  Etcd etcd(world);
  const auto store = etcd.client(node);
  store->transact({.puts = {{coordinator::keys::kLeader, "me"}}}, [](const auto&) {});
  world.run_for(1s);
  const auto ledger_of = [](Term term, int entries) {
    protocol::Ledger ledger(1);
    while (entries-- > 0) ledger.append({term});
    return ledger;
  };
  const auto load = [&](coordinator::EtcdLedger& copy, protocol::Ledger ledger) {
    copy.load(ledger, [] {});
    world.run_for(1s);
    return ledger.head();
  };
  const protocol::Ledger truth = ledger_of(2, 1500);
  coordinator::EtcdLedger writer(node, *store, "me", nullptr), reader(node, *store, "me", nullptr);
  load(writer, protocol::Ledger(1));
  writer.rewrite(truth, [] {});
  world.run_for(1s);
  EXPECT_EQ(load(reader, ledger_of(1, 2000)), truth.head());
}

TEST(Elasticity, DrainedRankRetiresFromAnIdleStudyThoughTheLeaderDies) {
  SimulatedStudy study({});
  study.complete_runs(0, 1);
  RankMachine& leaving = study.ranks[0];
  study.submit({protocol::Drain{leaving.name()}});
  CoordinatorMachine& leader = *study.leader();
  study.await("its shards to move", [&] {
    return leader.health().ranks[0].state == coordinator::RankHealth::State::kRetired;
  });
  leader.node().kill();
  study.await("it to retire", [&] { return leaving.retired(); });
}

TEST(Elasticity, NewRankTakesItsShare) {
  SimulatedStudy study({.ranks = 2, .shards = 12});
  study.complete_runs(0, 4);
  const RankName newcomer = study.add_rank().name();
  study.world.run_for(10s);
  study.submit(
      {}, [&](const protocol::LedgerState& ledger) { EXPECT_GE(ledger.loads().at(newcomer), 7); });
  study.await_rest();
}

TEST(Elasticity, StudySurvivesTheReplacementOfEveryRank) {
  SimulatedStudy study({.ranks = 3});
  study.complete_runs(0, 4);
  Solver& running = study.start_run(4, 1);
  for (size_t original = 0; original < 3; ++original) {
    RankMachine& old = study.ranks[original];
    if (original < 2) study.add_rank();
    study.submit({protocol::Drain{old.name()}});
    study.await("a rank to retire", [&] { return old.retired(); });
    old.swap_disk({});
  }
  EXPECT_TRUE(study.finish(running).counted);

  study.cut_all_power();
  study.etcd.forget_everything();
  study.start_all();
  EXPECT_THAT(study.query().manifest, SizeIs(5));
}

}  // namespace
}  // namespace quorra::simulated
