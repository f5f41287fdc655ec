// A rank that is only slow to arrive, or whose host is soon back, keeps its shards.
#include <gmock/gmock.h>

#include <ranges>

#include "sim/autopsy.h"
#include "sim/shed_watch.h"
#include "sim/workload.h"
#include "study/timeouts.h"

namespace quorra::simulated {
namespace {

using Placements = std::vector<std::vector<RankName>>;

constexpr Shape kSixHosts{
    .ranks = 18, .ranks_per_host = 3, .coordinators = 3, .runs = 60, .shards = 72, .steps = 1};

Placements placements(SimulatedStudy& study) {
  Placements all;
  study.submit({}, [&](const protocol::LedgerState& ledger) {
    for (ShardId shard = 0; shard < ledger.shards(); ++shard) all.push_back(ledger.holders(shard));
  });
  return all;
}

// Counts the Place operations that ranks are sent from now on.
class MoveWatch {
 public:
  explicit MoveWatch(SimulatedStudy& study) {
    study.fabric.on_send = [moves = moves_, next = study.fabric.on_send](
                               const Node& from, const std::string& to, ByteView head,
                               const Buffer& payload) {
      const auto message = decode<wire::Message>(head);
      if (const auto* sent = std::get_if<wire::Entries>(&message)) {
        uint64_t index = sent->excerpt.after.index;
        for (const protocol::Entry& entry : sent->excerpt.entries) {
          (*moves)[++index] = std::ranges::count_if(entry.operations, [](const auto& operation) {
            return std::holds_alternative<protocol::Place>(operation);
          });
        }
      }
      next(from, to, head, payload);
    };
    study.submit({}, [this](const protocol::LedgerState& ledger) { after_ = ledger.index(); });
  }

  size_t count() const {
    size_t sum = 0;
    for (const auto& [index, moves] : *moves_) sum += index > after_ ? moves : 0;
    return sum;
  }

 private:
  using ByEntry = std::map<uint64_t, size_t>;
  std::shared_ptr<ByEntry> moves_ = std::make_shared<ByEntry>();
  uint64_t after_ = 0;
};

// These scenarios count moves, and a rank that stalls for seconds rightly causes some.
void settle(SimulatedStudy& study) {
  study.world.stall_chance = 0;
  for (RankMachine& rank : study.ranks) rank.node().work_stalls = false;
  study.complete_runs(0, 2);
  study.world.run_for(10s);
  study.await_rest();
}

auto first_host(SimulatedStudy& study) {
  return study.ranks | std::views::take(study.shape.ranks_per_host);
}

bool holds_any(SimulatedStudy& study, const RankName& rank) {
  return std::ranges::any_of(placements(study), [&](const auto& holders) {
    return std::ranges::count(holders, rank) > 0;
  });
}

void destroy_host_of(SimulatedStudy& study, size_t one) {
  for (RankMachine& rank : study.ranks) {
    if (rank.host() != study.ranks[one].host()) continue;
    study.checker.harm(rank);
    rank.destroy();
  }
}

TEST(Absences, HostThatIsSoonBackCostsTwoMovesForEachPrimary) {
  for (const bool killed : {false, true}) {
    SimulatedStudy study(kSixHosts);
    settle(study);
    const Placements before = placements(study);
    const MoveWatch moves(study);
    for (RankMachine& rank : first_host(study)) killed ? rank.kill() : rank.node().pause();
    for (RunId run = 2; run < 10; ++run) {
      study.complete_runs(run, run + 1);
      study.world.run_for(1500ms);
    }
    for (RankMachine& rank : first_host(study)) {
      killed ? rank.start() : rank.node().resume();
      study.world.run_for(700ms);
    }
    study.complete_runs(10, 14);
    study.world.run_for(20s);
    study.await_rest();
    EXPECT_EQ(placements(study), before);
    EXPECT_EQ(moves.count(), 2 * 12);
  }
}

// The hedge is long, as it becomes in a busy study.
TEST(Absences, RunDoesNotWaitAHedgeForAHostThatHasFallenSilent) {
  Shape shape = kSixHosts;
  shape.least_hedge = 10s;
  shape.rank_timeout = 30s;
  SimulatedStudy study(shape);
  settle(study);
  for (RankMachine& rank : first_host(study)) rank.node().pause();
  const Time began = study.world.now();
  study.complete_runs(2, 3);
  EXPECT_LT(study.world.now() - began, 1200ms);
  EXPECT_FALSE(study.status().fully_replicated);
}

TEST(Absences, ShardsOfAnAwaitedHostAreCopiedAtOnce) {
  SimulatedStudy study(kSixHosts);
  settle(study);
  destroy_host_of(study, 0);
  study.complete_runs(2, 4);
  study.world.run_for(5s);
  EXPECT_TRUE(holds_any(study, "rank-0"));
  EXPECT_EQ(copies_on_disk(study), 2 * study.shape.shards);
}

// By then the first one's shards have been copied, but it may still be awaited.
TEST(Absences, SecondHostCanBeLostTenSecondsAfterTheFirst) {
  for (const auto [ranks, on_first] : {std::array{12U, 2U}, {10, 2}, {11, 5}, {14, 6}, {16, 10}}) {
    for (const bool with_the_leader : {false, true}) {
      SCOPED_TRACE(testing::Message() << on_first << " of " << ranks << ", " << with_the_leader);
      SimulatedStudy study(
          {.ranks = ranks, .ranks_per_host = 2, .ranks_on_first_host = on_first, .shards = 32});
      settle(study);
      destroy_host_of(study, ranks - 1);
      study.complete_runs(2, 4);
      study.world.run_for(10s);
      destroy_host_of(study, 0);
      if (with_the_leader) study.leader()->node().kill();
      EXPECT_NO_THROW(study.complete_runs(4, 6); study.query());
    }
  }
}

// Ranks that have restarted are doubted, so a bare majority of them is not enough.
TEST(Absences, SecondHostCanBeLostInABlackoutTenSecondsAfterTheFirst) {
  for (const uint32_t ranks : {10, 12, 14, 16}) {
    SCOPED_TRACE(ranks);
    SimulatedStudy study({.ranks = ranks, .ranks_per_host = 2, .shards = 32});
    settle(study);
    destroy_host_of(study, ranks - 1);
    study.complete_runs(2, 4);
    study.world.run_for(10s);
    destroy_host_of(study, 0);
    for (uint32_t rank = 2; rank < ranks - 2; ++rank) {
      study.ranks[rank].cut_power();
      study.ranks[rank].start();
    }
    study.leader()->start();
    EXPECT_NO_THROW(study.complete_runs(4, 6); study.query());
  }
}

TEST(Absences, SecondHostCanBeLostWhileTheFirstComesAndGoes) {
  for (const Duration back_for : {5ms, 50ms, 300ms, 1000ms}) {
    SCOPED_TRACE(seconds(back_for));
    SimulatedStudy study(kSixHosts);
    settle(study);
    for (RunId run = 2; run < 5; ++run) {
      for (RankMachine& rank : first_host(study)) rank.node().pause();
      study.complete_runs(run, run + 1);
      study.world.run_for(study::kHostAwaited / 2);
      for (RankMachine& rank : first_host(study)) {
        rank.node().work_time = back_for / 2;
        rank.node().resume();
      }
      study.world.run_for(back_for);
    }
    destroy_host_of(study, 0);
    study.world.run_for(10s);
    destroy_host_of(study, 3);
    study.complete_runs(5, 7);
    EXPECT_EQ(study.query().manifest.size(), 7);
  }
}

// It has a quarter of the ranks, but less once one of them has lost its shards.
TEST(Absences, HostThatHasBeenGivenUpInPartIsNotAwaited) {
  for (size_t slow = 3; slow < 12; ++slow) {
    SimulatedStudy study({.ranks = 12, .ranks_per_host = 3, .shards = 24});
    settle(study);
    study.ranks[slow].node().work_time = 50ms;
    for (RankMachine& rank : first_host(study)) rank.cut_power();
    study.world.run_for(10s);
    for (RankMachine& rank : first_host(study)) EXPECT_FALSE(holds_any(study, rank.name())) << slow;
  }
}

TEST(Absences, RunsDoNotWaitForAHostOnceNoRoomIsLeftForHandoffs) {
  for (const uint64_t handoffs : {0, 1, 4, 12}) {
    Shape shape = kSixHosts;
    shape.handoff_bytes = handoffs * shape.layout().run_bytes({0, 1});
    SimulatedStudy study(shape);
    settle(study);
    destroy_host_of(study, 0);
    study.world.run_for(5s);
    for (RunId run = 2; run < 20; ++run) {
      const Time began = study.world.now();
      study.complete_runs(run, run + 1);
      EXPECT_LT(seconds(study.world.now() - began), 5) << handoffs;
    }
  }
}

TEST(Absences, HostIsNotAwaitedForLongerBecauseLeadersKeepFailing) {
  SimulatedStudy study(kSixHosts);
  settle(study);
  for (RankMachine& rank : first_host(study)) rank.cut_power();
  for (int leader = 0; leader < 4; ++leader) {
    study.world.run_for(study::kHostAwaited / 2);
    study.leader()->start();
  }
  EXPECT_FALSE(holds_any(study, "rank-0"));
}

TEST(Absences, RunThatCannotBeHandedOffDoesNotWaitForAHost) {
  SimulatedStudy study(kSixHosts);
  settle(study);
  for (RankMachine& rank : first_host(study)) rank.cut_power();
  study.world.run_for(5s);
  const Time began = study.world.now();
  study.finish(study.launch(2, {.unbuffered = true}));
  EXPECT_LT(study.world.now() - began, 5s);
  EXPECT_EQ(study.state_of(2), protocol::RunState::kCommitted);
}

TEST(Absences, ResumingMovesNoShardThoughRanksTakeUnequalTimesToReadTheirFiles) {
  SimulatedStudy study({.ranks = 4, .shards = 16});
  settle(study);
  const MoveWatch moves(study);
  study.cut_all_power();
  Duration reading{};
  for (RankMachine& rank : study.ranks) rank.start_slowly(reading += 20s);
  study.start_all();
  study.world.run_for(reading + 10s);
  study.complete_runs(2, 4);
  EXPECT_EQ(moves.count(), 0);
}

TEST(Absences, RankThatNeverFinishesStartingLosesItsShards) {
  SimulatedStudy study({.ranks = 4, .shards = 16});
  settle(study);
  study.cut_all_power();
  study.ranks[0].start_slowly(1h);
  study.start_all();
  study.complete_runs(2, 4);
  EXPECT_TRUE(holds_any(study, "rank-0")) << "runs need not wait for it";
  study.world.run_for(study::kStartAwaited + 5s);
  EXPECT_FALSE(holds_any(study, "rank-0"));
}

TEST(Absences, MapsOfNewRunsDoNotWaitForAStartingRankWhoseDiskHangs) {
  SimulatedStudy study({.ranks = 4, .shards = 16});
  settle(study);
  study.cut_all_power();
  study.ranks[0].start_slowly(1h, /*hangs=*/true);
  study.start_all();
  study.complete_runs(2, 4);
  const Time began = study.world.now();
  EXPECT_EQ(study.query().manifest.size(), 4);
  EXPECT_LT(seconds(study.world.now() - began), 5);
}

TEST(Absences, StartingRankIsNotAwaitedForLongerBecauseLeadersKeepFailing) {
  SimulatedStudy study({.ranks = 4, .shards = 16});
  settle(study);
  study.cut_all_power();
  study.ranks[0].start_slowly(1h);
  study.start_all();
  for (int leader = 0; leader < 6; ++leader) {
    study.world.run_for(study::kStartAwaited / 2);
    study.leader()->start();
  }
  EXPECT_FALSE(holds_any(study, "rank-0"));
}

// Here the pile stays, since there is no room for handoffs.
TEST(Absences, PileOfRunsShedsARankThatHangsButNotOneThatStallsForAMoment) {
  for (const Duration stall : {Duration(3500ms), Duration(1h)}) {
    SimulatedStudy study({.ranks = 4, .runs = 50, .staged_runs = 100, .handoff_bytes = 0});
    settle(study);
    const ShedWatch watch(study);
    const Time began = study.world.now();
    study.ranks[0].node().compute_delay = stall;
    for (RunId run = 2; run < 50; ++run) study.launch(run);
    study.world.run_for(1s);
    study.ranks[0].node().compute_delay = {};
    study.world.run_for(5s);
    ASSERT_EQ(watch.first_shed_at.size(), stall == 1h);
    if (stall != 1h) continue;
    EXPECT_GT(seconds(watch.first_shed_at.at("rank-0") - began), seconds(Shape().least_hedge + 2s))
        << "handoffs must have had their chance";
  }
}

// As on busy cores. The gaps are longer than a leader allows when ranks arrive promptly.
TEST(Absences, NewLeaderWaitsLongerWhenRanksAreSlowToFindIt) {
  SimulatedStudy study({.ranks = 6, .shards = 12});
  settle(study);
  const MoveWatch moves(study);
  for (RankMachine& rank : study.ranks) rank.node().pause();
  study.leader()->node().kill();
  study.await("a new leader", [&] { return study.leader() != nullptr; });
  for (RankMachine& rank : study.ranks) {
    study.world.run_for(2s);
    rank.node().resume();
  }
  study.complete_runs(2, 4);
  EXPECT_EQ(moves.count(), 0);
}

}  // namespace
}  // namespace quorra::simulated
