// Spares help a small study to vote and never get in its way, and no host is needed for a quorum.
#include <gmock/gmock.h>

#include "sim/known_issue.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::SizeIs;

protocol::LedgerState ledger_of(SimulatedStudy& study) {
  protocol::LedgerState shown(study.layout.shards());
  study.submit({}, [&](const protocol::LedgerState& ledger) { shown = ledger; });
  return shown;
}

RankMachine& rank_named(SimulatedStudy& study, const RankName& name) {
  return *std::ranges::find(study.ranks, name, &RankMachine::name);
}

RankMachine& primary(SimulatedStudy& study) {
  return rank_named(study, ledger_of(study).holders(0).front());
}

RankMachine& voter_without_shards(SimulatedStudy& study) {
  const protocol::LedgerState ledger = ledger_of(study);
  for (const RankName& name : ledger.voters()) {
    if (!ledger.loads().contains(name)) return rank_named(study, name);
  }
  throw Violation("progress", "no spare votes");
}

// It still talks, but its disk does not answer for as long as any test waits.
void hang_disk(RankMachine& rank) { rank.node().work_time = 24h; }

TEST(ChoiceOfVoters, SlowRankThatGaveUpTheOnlyCopiesIsNotNeeded) {
  SimulatedStudy study({.ranks = 2, .replicas = 1, .runs = 40});
  study.complete_runs(0, 2);
  RankMachine& slow = study.ranks[0];
  slow.node().work_time = 300ms;
  study.complete_runs(2, 30);
  ASSERT_FALSE(ledger_of(study).loads().contains(slow.name()));

  slow.kill();
  study.complete_runs(30, 32);
}

TEST(ChoiceOfVoters, HolderWithAHungDiskLosesItsVoteToAnother) {
  SimulatedStudy study({.ranks = 4, .shards = 8});
  study.complete_runs(0, 2);
  hang_disk(study.ranks[0]);
  study.complete_runs(2, 4);
  study.world.run_for(30s);
  ASSERT_THAT(ledger_of(study).loads(), SizeIs(3));

  primary(study).kill();
  study.complete_runs(4, 6);
}

TEST(ChoiceOfVoters, SpareWithAHungDiskLosesItsVoteToAnother) {
  SimulatedStudy study({.ranks = 4, .shards = 1});
  study.complete_runs(0, 2);
  hang_disk(voter_without_shards(study));
  study.complete_runs(2, 4);
  study.world.run_for(30s);

  primary(study).kill();
  study.complete_runs(4, 6);
}

TEST(ChoiceOfVoters, SmallMeshSurvivesAnyOneHostOfThree) {
  for (size_t host = 0; host < 3; ++host) {
    for (uint64_t seed = 1; seed <= 5; ++seed) {
      SimulatedStudy study({.seed = seed, .ranks = 6, .ranks_per_host = 2, .shards = 1});
      study.complete_runs(0, 2);
      study.ranks[2 * host].cut_power();
      study.world.run_for(study.world.around(500ms));
      study.ranks[2 * host + 1].cut_power();
      study.complete_runs(2, 4);
    }
  }
}

void unplug(SimulatedStudy& study, const std::string& host) {
  for (RankMachine& rank : study.ranks) {
    if (rank.host() == host) rank.cut_power();
  }
}

TEST(ChoiceOfVoters, HostWithHalfOfTheRanksOrMoreIsNotNeeded) {
  for (const auto [ranks, on_first, replicas] : {std::array{4U, 2U, 2U}, {7, 5, 2}, {7, 4, 3}}) {
    for (const size_t lost : {0U, ranks - 1}) {
      SimulatedStudy study(
          {.ranks = ranks, .ranks_on_first_host = on_first, .replicas = replicas, .shards = 14});
      study.complete_runs(0, 2);
      study.await("all to be well", [&] { return study.status().fully_replicated; });
      unplug(study, study.ranks[lost].host());
      study.complete_runs(2, 4);
    }
  }
}

TEST(ChoiceOfVoters, FourHostsGoOnIfTheLargestDoesNotReturnFromAPowerCut) {
  known_issue("two of the hosts have a majority of the votes", "a run after the power cut", [] {
    SimulatedStudy study({.ranks = 5, .ranks_on_first_host = 2, .shards = 10});
    study.complete_runs(0, 2);
    study.await("all to be well", [&] { return study.status().fully_replicated; });
    study.cut_all_power();
    study.start_all();
    unplug(study, study.ranks[0].host());
    const Solver& next = study.launch(2);
    study.await("a run after the power cut", [&] { return next.counted(); });
  });
}

// The audit met this. Copying is slow here, so the host is still without shards.
TEST(ChoiceOfVoters, HostThatReturnsVotesBeforeItHoldsAnything) {
  SimulatedStudy study({.ranks = 6, .ranks_per_host = 2, .shards = 12});
  study.complete_runs(0, 2);
  unplug(study, study.ranks[0].host());
  study.world.run_for(10s);
  ASSERT_THAT(ledger_of(study).loads(), SizeIs(4));

  for (const size_t rank : {0, 1}) study.ranks[rank].node().background_delay = 20s;
  study.start_all();
  study.world.run_for(1s);
  ASSERT_THAT(ledger_of(study).loads(), SizeIs(4));
  EXPECT_TRUE(study.status().fully_replicated) << "a move that only evens the load is no shortage";
  unplug(study, study.ranks[2].host());
  study.complete_runs(2, 4);
}

TEST(ChoiceOfVoters, HostThatReturnsKeepsItsVoteBetweenItsGreetingAndItsReport) {
  SimulatedStudy study({.ranks = 6, .ranks_per_host = 2, .shards = 12});
  study.complete_runs(0, 2);
  for (const size_t rank : {0, 1}) study.ranks[rank].node().pause();
  study.world.run_for(10s);
  ASSERT_THAT(ledger_of(study).voters(), SizeIs(5));

  Node& voter = study.ranks[ledger_of(study).voters().contains("rank-0") ? 0 : 1].node();
  bool greeted = false;
  const auto usual = study.fabric.on_send;
  study.fabric.on_send = [&](const Node& from, const std::string& to, ByteView head,
                             const Buffer& payload) {
    greeted |=
        to == voter.address() && std::holds_alternative<wire::Lead>(decode<wire::Message>(head));
    usual(from, to, head, payload);
  };
  voter.resume();
  study.await("its greeting", [&] { return greeted; });
  study.fabric.on_send = usual;
  voter.pause();
  study.world.run_for(500ms);
  EXPECT_THAT(ledger_of(study).voters(), SizeIs(5));
}

TEST(ChoiceOfVoters, RankThatIsGivenNoShardsKeepsItsVoteIfNobodyElseCanHaveIt) {
  SimulatedStudy study({.ranks = 3});
  study.complete_runs(0, 2);
  study.fabric.cut(study.ranks[0].node().address(), study.ranks[1].node().address());
  const Time deadline = study.world.now() + 20s;
  study.complete_runs(2, 4);
  while (ledger_of(study).loads().size() != 2) {
    ASSERT_LT(study.world.now(), deadline);
    study.world.run_for(100ms);
  }

  study.ranks[2].kill();
  study.fabric.heal();
  study.complete_runs(4, 6);
}

TEST(ChoiceOfVoters, OneThatDiedOrRetiredIsNotNeededForAColdStart) {
  for (const bool drained : {false, true}) {
    SimulatedStudy study({.ranks = 3, .shards = 1});
    study.complete_runs(0, 2);
    RankMachine& leaving = voter_without_shards(study);
    if (drained) {
      study.submit({protocol::Drain{leaving.name()}});
      study.await("it to retire", [&] { return leaving.retired(); });
    } else {
      leaving.kill();
      study.world.run_for(5s);
    }

    study.cut_all_power();
    study.etcd.forget_everything();
    study.start_all();
    leaving.destroy();
    study.complete_runs(2, 3);
  }
}

TEST(ChoiceOfVoters, SpareThatHasFallenSilentIsNotAppointed) {
  SimulatedStudy study({.ranks = 4, .shards = 1});
  study.complete_runs(0, 2);
  const std::set<RankName> voters = ledger_of(study).voters();
  RankMachine& leaving = voter_without_shards(study);
  RankMachine& spare = *std::ranges::find_if(
      study.ranks, [&](const RankMachine& rank) { return !voters.contains(rank.name()); });
  leaving.kill();
  spare.cut_power();
  study.world.run_for(2s);

  study.cut_all_power();
  study.start_all();
  leaving.destroy();
  spare.destroy();
  study.complete_runs(2, 3);
}

TEST(ChoiceOfVoters, LeaderThatHearsOneVoterOfThreeMakesWay) {
  SimulatedStudy study({.ranks = 4, .shards = 1});
  study.complete_runs(0, 2);
  const Address leader = study.leader()->node().address();
  for (const RankMachine* rank : {&primary(study), &voter_without_shards(study)}) {
    study.fabric.cut(rank->node().address(), leader);
  }
  study.complete_runs(2, 4);
}

}  // namespace
}  // namespace quorra::simulated
