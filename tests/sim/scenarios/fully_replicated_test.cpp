// The status says `fully_replicated` only when it is safe to take a rank or a host away.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

bool says_so_within(SimulatedStudy& study, Duration span) {
  return study.world.run_until([&] { return study.status().fully_replicated; }, span);
}

// Returns at the first moment when the status says so, with every rank up.
void await_all_well(SimulatedStudy& study) {
  study.await("all to be well", [&] {
    const coordinator::Health status = study.status();
    const size_t up = std::ranges::count(status.ranks, coordinator::RankHealth::State::kUp,
                                         &coordinator::RankHealth::state);
    return status.fully_replicated && up == study.ranks.size();
  });
}

TEST(FullyReplicated, IsFalseFromTheLossOfARankUntilItsCopiesAreMadeAgain) {
  SimulatedStudy study({.ranks = 4, .shards = 8});
  study.complete_runs(0, 2);
  await_all_well(study);
  study.ranks[0].kill();
  study.await(
      "its link to close", [&] { return !study.status().fully_replicated; }, 200ms);
  study.ranks[0].destroy();

  study.await("its copies to be made again", [&] { return study.status().fully_replicated; });
  study.ranks[1].destroy();
  EXPECT_EQ(study.query().manifest.size(), 2);
}

TEST(FullyReplicated, IsFalseWhileARankThatCameBackEmptyLacksItsCopies) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 2);
  await_all_well(study);
  study.fabric.cut(study.ranks[0].node().address(), study.ranks[1].node().address());
  study.checker.harm(study.ranks[1]);
  study.ranks[1].swap_disk({});
  study.start_all();
  study.world.run_for(200ms);
  EXPECT_FALSE(says_so_within(study, 5s));

  study.fabric.heal();
  await_all_well(study);
  EXPECT_TRUE(Autopsy(study).fully_replicated());
}

TEST(FullyReplicated, WaitsForShardsToLeaveTheirOnlyHost) {
  SimulatedStudy study({.ranks = 2, .ranks_on_first_host = 2});
  study.complete_runs(0, 2);
  await_all_well(study);
  for (int added = 0; added < 2; ++added) {
    const Address newcomer = study.add_rank().node().address();
    for (const size_t old : {0, 1}) study.fabric.cut(study.ranks[old].node().address(), newcomer);
  }
  study.world.run_for(200ms);
  EXPECT_FALSE(says_so_within(study, 1s));

  study.fabric.heal();
  await_all_well(study);
  for (const size_t rank : {0, 1}) study.ranks[rank].cut_power();
  study.complete_runs(2, 4);
}

TEST(FullyReplicated, WaitsUntilEvenANewLeaderWouldCountTheVoteOfAThirdHost) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedStudy study({.seed = seed, .ranks = 2, .shards = 1});
    study.complete_runs(0, 2);
    study.add_rank();
    await_all_well(study);
    const Autopsy disks(study);
    ASSERT_EQ(disks.ledger().voter_sets().front().voters.size(), 3);

    study.ranks[seed % 2].cut_power();
    study.leader()->node().cut_power();
    study.complete_runs(2, 4);
  }
}

TEST(FullyReplicated, StaysTrueWhileShardsMoveOnlyToEvenTheLoad) {
  SimulatedStudy study({.ranks = 4, .shards = 10});
  study.complete_runs(0, 2);
  RankMachine& newcomer = study.add_rank();
  newcomer.node().background_delay = 5s;
  await_all_well(study);

  EXPECT_FALSE(study.world.run_until([&] { return !study.status().fully_replicated; }, 1s));
  EXPECT_FALSE(Autopsy(study).ledger().appended().loads().contains(newcomer.name()));
}

}  // namespace
}  // namespace quorra::simulated
