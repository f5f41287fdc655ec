// Links that never heal, between machines that are all running.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::AllOf;
using testing::HasSubstr;

void begin(SimulatedStudy& study) {
  study.complete_runs(0, 2);
  study.await("all to be well", [&] { return study.status().fully_replicated; });
}

void cut(SimulatedStudy& study, const Node& a, const Node& b) {
  study.fabric.cut(a.address(), b.address());
  study.fabric.cut(b.address(), a.address());
}

TEST(MakingWay, LeaderThatHearsHalfOfTheVoters) {
  SimulatedStudy study({.ranks = 4});
  begin(study);
  for (const size_t rank : {0, 1}) cut(study, study.leader()->node(), study.ranks[rank].node());
  study.complete_runs(2, 4);
}

TEST(MakingWay, LeaderThatHearsMostVotersButOnlyOneHost) {
  SimulatedStudy study({.ranks = 4, .ranks_on_first_host = 3});
  begin(study);
  cut(study, study.leader()->node(), study.ranks[3].node());
  study.complete_runs(2, 4);
}

TEST(MakingWay, LeaderWhoseLinksCarryEverythingButEntries) {
  SimulatedStudy study({});
  begin(study);
  const Node& leader = study.leader()->node();
  study.fabric.tamper = [&](Bytes& head) {
    const bool leads = study.leader() && &study.leader()->node() == &leader;
    if (leads && std::holds_alternative<wire::Entries>(decode<wire::Message>(head)))
      head = encode(wire::Message(wire::Coordinators{{leader.address()}}));
  };
  study.complete_runs(2, 4);
  study.fabric.tamper = nullptr;
}

TEST(MakingWay, LeaderThatHearsHalfBecauseOneVoterIsDeadAndOneCutOff) {
  SimulatedStudy study({.ranks = 4, .replicas = 3});
  begin(study);
  study.ranks[0].cut_power();
  cut(study, study.leader()->node(), study.ranks[1].node());
  study.complete_runs(2, 4);
}

TEST(MakingWay, LeaderStaysIfTheMissingVotersAreDead) {
  SimulatedStudy study({.ranks = 4});
  begin(study);
  const Term term = study.status().term;
  for (const size_t rank : {0, 1}) study.ranks[rank].cut_power();
  study.world.run_for(2min);
  EXPECT_EQ(study.status().term, term);
}

TEST(MakingWay, LeadersTakeTurnsEverMoreSeldomWhileNoneCanServe) {
  SimulatedStudy study({.ranks = 4});
  begin(study);
  for (size_t rank = 0; rank < 4; ++rank)
    cut(study, study.coordinators[rank / 2].node(), study.ranks[rank].node());
  study.world.run_for(10min);
  std::set<Term> terms;
  for (int second = 0; second < 600; ++second) {
    study.world.run_for(1s);
    if (const Term term = study.status().term) terms.insert(term);
  }
  EXPECT_THAT(terms.size(), AllOf(testing::Ge(2), testing::Le(4)));
  study.fabric.heal();
  study.complete_runs(2, 4);
}

TEST(MakingWay, CoordinatorsKeepTheirPostsWhileEtcdLosesRenewals) {
  SimulatedStudy study({});
  begin(study);
  const Term term = study.status().term;
  study.etcd.serves_renewals = false;
  study.world.run_for(1min);
  EXPECT_EQ(study.status().term, term);
  EXPECT_THAT(study.status().coordinators, testing::SizeIs(2));

  study.leader()->node().cut_power();
  study.complete_runs(2, 4);
}

TEST(MakingWay, LeasesAreReplacedThoughEtcdAlsoPausesAndForgets) {
  for (uint64_t seed = 0; seed < 30; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStudy study({.seed = seed, .coordinators = 3});
    begin(study);
    World& world = study.world;
    for (int fault = 0; fault < 12; ++fault) {
      study.etcd.serves_renewals = world.chance(0.2);
      study.etcd.unknown_chance = world.chance(0.3) ? 0.3 : 0;
      study.etcd.set_available(world.chance(0.7));
      if (world.chance(0.4)) study.etcd.forget(1 + world.below(8));
      if (world.chance(0.1)) study.etcd.forget_everything();
      Node& node = study.coordinators[world.below(3)].node();
      if (world.chance(0.3)) node.pause();
      world.run_for(world.around(2s));
      node.resume();
    }
    study.etcd.serves_renewals = seed % 2;
    study.etcd.unknown_chance = 0;
    study.etcd.set_available(true);
    study.complete_runs(2, 4);
    world.run_for(30s);
    const Term term = study.status().term;
    world.run_for(30s);
    EXPECT_EQ(study.status().term, term);
    EXPECT_THAT(study.status().coordinators, testing::SizeIs(3));
  }
}

Solver& launch_cut_off(SimulatedStudy& study, RunId run, const std::vector<size_t>& ranks,
                       bool unbuffered = false) {
  Solver& solver = study.launch(run, {.unbuffered = unbuffered});
  for (const size_t rank : ranks) cut(study, solver.node(), study.ranks[rank].node());
  return solver;
}

TEST(OutOfReach, RunsGoRoundAHostThatSolversCannotReach) {
  const std::pair<Shape, std::vector<size_t>> cases[] = {
      {{.ranks = 2}, {1}},
      {{.ranks = 4, .ranks_per_host = 2}, {2, 3}},
      {{.ranks = 6, .ranks_per_host = 2, .replicas = 3}, {4, 5}},
      {{.ranks = 3, .replicas = 3}, {2}},
      {{.ranks = 5, .ranks_on_first_host = 3}, {0, 1, 2}}};
  for (const auto& [shape, ranks] : cases) {
    SimulatedStudy study(shape);
    begin(study);
    for (RunId run = 2; run < 8; ++run) {
      EXPECT_TRUE(study.finish(launch_cut_off(study, run, ranks)).counted);
      study.world.run_for(7s);
    }
    study.await(
        "all to be well again", [&] { return study.status().fully_replicated; }, 15min);
  }
}

TEST(OutOfReach, RunsGoRoundSeveralHostsIfSolversReachAnother) {
  const std::pair<Shape, std::vector<size_t>> cases[] = {
      {{.ranks = 3}, {0, 1}},
      {{.ranks = 3, .replicas = 3}, {0, 2}},
      {{.ranks = 4}, {0, 1}},  // all that one sender needs, and none that the other does
      {{.ranks = 6, .ranks_per_host = 2}, {2, 3, 4, 5}}};
  for (const auto& [shape, ranks] : cases) {
    for (const bool unbuffered : {false, true}) {
      SimulatedStudy study(shape);
      begin(study);
      for (RunId run = 2; run < 6; ++run) {
        int attempts = 1;  // an unbuffered one is lost if shards move that it has sent values to
        while (!study.finish(launch_cut_off(study, run, ranks, unbuffered)).counted)
          ASSERT_TRUE(unbuffered && ++attempts < 5);
        study.world.run_for(7s);
      }
    }
  }
}

// The only ranks that solvers reach share a host, so one holder must stay where it is.
TEST(OutOfReach, ShardWhoseHoldersAreAllShedAtOnceGetsANewPrimary) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SimulatedStudy study({.seed = seed, .ranks = 6, .ranks_per_host = 2, .shards = 12});
    begin(study);
    EXPECT_TRUE(study.finish(launch_cut_off(study, 2, {2, 3, 4, 5})).counted);
  }
}

TEST(OutOfReach, RunWhoseValuesNeverArriveIsGivenUpAtLast) {
  for (const bool unbuffered : {false, true}) {
    SimulatedStudy study({.step_timeout = 1min});
    begin(study);
    study.submit({protocol::Amend{.max_attempts = 1}});
    for (uint32_t attempt = 0; attempt <= protocol::kMostDoubtfulExcuses; ++attempt) {
      ASSERT_EQ(study.state_of(2), protocol::RunState::kWaiting);
      Solver& solver = launch_cut_off(study, 2, {0, 1, 2}, unbuffered);
      study.checker.excuse(solver.token());
      study.await(
          "its end", [&] { return solver.outcome().has_value(); }, 30min);
    }
    EXPECT_EQ(study.state_of(2), protocol::RunState::kFailed);
  }
}

TEST(OutOfReach, RunsAreNeverBlamedForACutThatTheyShare) {
  SimulatedStudy study({.step_timeout = 1min});
  begin(study);
  study.submit({protocol::Amend{.max_attempts = 1}});
  for (uint32_t attempt = 0; attempt < protocol::kMostDoubtfulExcuses + 2; ++attempt) {
    Solver& one = launch_cut_off(study, 2, {0, 1, 2});
    Solver& other = launch_cut_off(study, 3, {0, 1, 2});
    for (const Solver* solver : {&one, &other}) study.checker.excuse(solver->token());
    study.await(
        "their ends", [&] { return one.outcome() && other.outcome(); }, 30min);
  }
  for (const RunId run : {2, 3}) EXPECT_EQ(study.state_of(run), protocol::RunState::kWaiting);
}

TEST(OutOfReach, SolverThatReachesNoHostIsNamedAndMovesNoShard) {
  SimulatedStudy study({});
  begin(study);
  Solver& solver = launch_cut_off(study, 2, {0, 1, 2});
  study.world.run_for(30s);
  EXPECT_THAT(study.status().waiting_for,
              AllOf(HasSubstr("solvers to reach"), HasSubstr(study.ranks[2].host())));
  for (const coordinator::RankHealth& rank : study.status().ranks) EXPECT_EQ(rank.primaries, 2);

  study.fabric.heal();
  EXPECT_TRUE(study.finish(solver).counted);
  study.world.run_for(1s);
  EXPECT_EQ(study.status().waiting_for, "");
}

TEST(OutOfReach, RankThatKeepsCallingButHearsNothingLosesItsShards) {
  SimulatedStudy study({.ranks = 4});
  begin(study);
  Node& rank = study.ranks[1].node();
  const Address leader = study.leader()->node().address();
  // It is told of no term, so it never follows.
  study.fabric.on_send = [&](const Node& from, const std::string&, ByteView head, const Buffer&) {
    if (&from == &rank && std::holds_alternative<wire::Hello>(decode<wire::Message>(head)))
      study.world.after(500ms, [&] { study.fabric.reset_links(rank); });
  };
  study.fabric.tamper = [&](Bytes& head) {
    if (std::holds_alternative<wire::Lead>(decode<wire::Message>(head)))
      head = encode(wire::Message(wire::Coordinators{{leader}}));
  };
  study.fabric.reset_links(rank);
  study.world.run_for(15s);
  study.submit({}, [&](const protocol::LedgerState& ledger) {
    EXPECT_FALSE(ledger.loads().contains(study.ranks[1].name()));
  });
}

TEST(KeptWaiting, UnbufferedAttemptIsWhileNothingCanBeCommitted) {
  SimulatedStudy study({.ranks = 4});
  begin(study);
  study.start_run(2, 1, {.unbuffered = true});
  study.world.run_for(5s);
  EXPECT_THAT(study.status().kept_waiting, testing::IsEmpty());
  for (const size_t rank : {0, 1}) study.ranks[rank].node().pause();
  study.world.run_for(20s);
  EXPECT_THAT(study.status().kept_waiting, testing::ElementsAre(2));
}

TEST(OutOfReach, TwoRanksThatNeedEachOtherAreNamed) {
  SimulatedStudy study({.ranks = 2});
  begin(study);
  cut(study, study.ranks[0].node(), study.ranks[1].node());
  Solver& solver = study.launch(2, {.unbuffered = true});
  study.world.run_for(15s);
  for (int look = 0; look < 100; ++look) {
    study.world.run_for(1s);
    ASSERT_THAT(study.status().waiting_for,
                AllOf(HasSubstr(" to reach "), HasSubstr(study.ranks[0].name()),
                      HasSubstr(study.ranks[1].name())));
  }
  study.fabric.heal();
  EXPECT_TRUE(study.finish(solver).counted);
}

}  // namespace
}  // namespace quorra::simulated
