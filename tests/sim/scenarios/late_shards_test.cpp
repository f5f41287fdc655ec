// No acknowledgment waits for one rank, and what is handed off instead is as safe as any copy.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/shed_watch.h"

namespace quorra::simulated {
namespace {

using testing::Contains;
using testing::HasSubstr;
using testing::IsEmpty;
using testing::SizeIs;

// Its ranks need 10 s to load a shard, so replacing one takes as long as in a real study.
class LateStudy : public SimulatedStudy {
 public:
  explicit LateStudy(Shape shape) : SimulatedStudy(with_room(shape)) {
    complete_runs(0, next_run_);
    world.run_for(1s);
    slow_loads(10s);
  }

  void slow_loads(Duration delay) {
    for (RankMachine& rank : ranks) rank.node().load_delay = delay;
  }

  // Starts a run each second, whatever becomes of the others.
  void keep_pace(int runs) {
    for (; runs > 0; --runs) {
      Solver& solver = launch(next_run_++);
      if (on_launch) on_launch(solver);
      waits_.push_back({&solver});
      watch(1s);
    }
  }
  // Of any of those runs so far: its time from launch to acknowledgment, less what it spent
  // computing.
  Duration longest_wait() {
    watch(3s);
    return std::ranges::max(waits_, {}, &Wait::span).span;
  }

  // Rank 1 dies, and five runs are acknowledged without its shards.
  void make_shards_late() {
    ranks[1].cut_power();
    keep_pace(5);
    ASSERT_LT(longest_wait(), 2s);
    ASSERT_FALSE(keepers().empty());
  }
  // Every run is counted, every map is right, and no handoff is left.
  void expect_recovery() {
    await(
        "every run", [this] { return std::ranges::all_of(solvers, &Solver::counted); }, 120s);
    EXPECT_THAT(query().manifest, SizeIs(solvers.size()));
    await_rest();
  }

  std::function<void(Solver&)> on_launch;
  RunId next_run_ = 3;

 private:
  static Shape with_room(Shape shape) {
    shape.runs = 250;
    shape.shards = 4 * shape.ranks;
    return shape;
  }

  struct Wait {
    const Solver* solver = nullptr;
    Duration span{};
  };

  void watch(Duration span) {
    constexpr Duration kStep = 20ms;
    for (const Time end = world.now() + span; world.now() < end;) {
      world.run_for(kStep);
      for (Wait& wait : waits_) {
        if (!wait.solver->counted() && !wait.solver->computing()) wait.span += kStep;
      }
    }
  }

  std::vector<Wait> waits_;
};

void cut_from_servers(LateStudy& study, const Node& node, bool out, bool in) {
  for (const Node& other : study.nodes) {
    if (&other == &node || other.address().starts_with("solver")) continue;
    if (out) study.fabric.cut(node.address(), other.address());
    if (in) study.fabric.cut(other.address(), node.address());
  }
}

struct Fault {
  const char* name;
  void (*inflict)(LateStudy&, RankMachine&);
  bool harms = true;
};

constexpr Fault kFaults[] = {
    {"Killed", [](LateStudy&, RankMachine& rank) { rank.kill(); }},
    {"Unplugged", [](LateStudy&, RankMachine& rank) { rank.cut_power(); }},
    {"Wiped",
     [](LateStudy& study, RankMachine& rank) {
       study.checker.harm(rank);
       rank.swap_disk({});
     }},
    {"Paused", [](LateStudy&, RankMachine& rank) { rank.node().pause(); }},
    {"Slow", [](LateStudy&, RankMachine& rank) { rank.node().work_time = 2s; }},
    {"Isolated",
     [](LateStudy& study, RankMachine& rank) { study.fabric.isolate(rank.node().address()); }},
    {"Mute", [](LateStudy& study,
                RankMachine& rank) { cut_from_servers(study, rank.node(), true, false); }},
    {"Deaf", [](LateStudy& study,
                RankMachine& rank) { cut_from_servers(study, rank.node(), false, true); }},
    {"CutFromSolvers",
     [](LateStudy& study, RankMachine& rank) {
       study.on_launch = [&study, &rank](Solver& solver) {
         study.fabric.cut(solver.node().address(), rank.node().address());
       };
     }},
    {"CutFromOtherRanks",
     [](LateStudy& study, RankMachine& rank) {
       for (const RankMachine& peer : study.ranks) {
         if (&peer != &rank) study.fabric.cut(rank.node().address(), peer.node().address());
       }
     }},
    {"Drained",
     [](LateStudy& study, RankMachine& rank) { study.submit({protocol::Drain{rank.name()}}); },
     false},
    {"Joined", [](LateStudy& study, RankMachine&) { study.add_rank().node().load_delay = 10s; },
     false},
};

void repair(LateStudy& study, RankMachine& rank) {
  study.on_launch = nullptr;
  study.fabric.heal();
  rank.node().resume();
  rank.node().work_time = 500us;
  study.start_all();
}

struct OneRank : testing::TestWithParam<Fault> {};

TEST_P(OneRank, DelaysNoAcknowledgmentByMuchMoreThanAHedge) {
  for (const uint32_t ranks : {3, 4, 8}) {
    SCOPED_TRACE(ranks);
    LateStudy study({.ranks = ranks});
    RankMachine& rank = study.ranks[1];
    GetParam().inflict(study, rank);
    study.keep_pace(20);
    EXPECT_LT(study.longest_wait(), 2s);

    repair(study, rank);
    study.keep_pace(25);
    EXPECT_LT(study.longest_wait(), 2s) << "after the repair";
    study.expect_recovery();
  }
}

TEST_P(OneRank, LosesItsShardsWithinSecondsAndNoOtherRankIsShed) {
  for (const uint32_t ranks : {4, 8}) {
    SCOPED_TRACE(ranks);
    LateStudy study({.ranks = ranks});
    ShedWatch watch(study);
    RankMachine& rank = study.ranks[1];
    GetParam().inflict(study, rank);
    study.keep_pace(8);
    for (const coordinator::RankHealth& health : study.leader()->health().ranks) {
      if (health.card.name != rank.name() || !GetParam().harms) continue;
      EXPECT_EQ(health.primaries, 0);
    }
    study.keep_pace(15);
    repair(study, rank);
    while (rank.node().still_slowed()) study.keep_pace(1);
    study.keep_pace(60);
    watch.first_shed_at.erase(rank.name());
    EXPECT_THAT(watch.first_shed_at, IsEmpty());
    EXPECT_EQ(study.leader()->health().ranks[1].primaries > 0, !rank.retired());
  }
}

INSTANTIATE_TEST_SUITE_P(LateShards, OneRank, testing::ValuesIn(kFaults),
                         [](const auto& fault) { return fault.param.name; });

// Seed 1804 of 4efa70c. A rank whose links swallow everything is as absent as the deaf one, until
// it dials again.
TEST(LateShards, DeafRankAndAnotherOnBlackLinksDelayARunByNoMoreThanFourHedges) {
  for (const uint32_t replicas : {2, 3}) {
    for (const double share : {0.5, 1.0}) {
      LateStudy study({.ranks = 6, .replicas = replicas});
      study.fabric.blacken_links(study.ranks[3].node(), share);
      cut_from_servers(study, study.ranks[1].node(), false, true);
      study.keep_pace(20);
      EXPECT_LT(study.longest_wait(), 4s);

      repair(study, study.ranks[1]);
      study.expect_recovery();
    }
  }
}

TEST(LateShards, HostOfSeveralRanksIsNotWaitedForAndNoHandoffRestsOnOneHost) {
  for (const size_t lost_host : {0, 2, 3}) {
    LateStudy study({.ranks = 12, .ranks_per_host = 3});
    for (size_t rank = 3; rank < 6; ++rank) study.ranks[rank].node().pause();
    study.keep_pace(5);
    EXPECT_LT(study.longest_wait(), 2s);

    for (size_t rank = 3 * lost_host; rank < 3 * lost_host + 3; ++rank) {
      study.checker.harm(study.ranks[rank]);
      study.ranks[rank].destroy();
    }
    for (size_t rank = 3; rank < 6; ++rank) study.ranks[rank].node().resume();
    study.expect_recovery();
  }
}

TEST(LateShards, ThreeReplicasAreKeptInHandoffsToo) {
  LateStudy study({.ranks = 7, .replicas = 3});
  study.make_shards_late();
  for (RankMachine* keeper : {study.keepers().front(), study.keepers().back()}) {
    study.checker.harm(*keeper);
    keeper->swap_disk({});
  }
  study.start_all();
  study.expect_recovery();
}

TEST(LateShards, HeirIsSentNoValuesForAShardThatItIsStillLoading) {
  LateStudy study({.ranks = 4});
  const auto bytes_for_a_run = [&study] {
    const auto received = [&study] {
      double bytes = 0;
      for (const auto& rank : study.leader()->health().ranks) bytes += rank.stats.bytes_received;
      return bytes;
    };
    const double before = received();
    study.keep_pace(1);
    study.longest_wait();
    return received() - before;
  };
  const double calm = bytes_for_a_run();
  study.ranks[1].cut_power();
  study.world.run_for(4s);
  // A quarter of the shards are loading, and go to two keepers instead.
  EXPECT_LE(bytes_for_a_run(), 1.3 * calm);
}

// Neither can be done without, but each can keep what it is not yet ready to fold.
TEST(LateShards, TwoRanksGoOnWhileOneOfThemLoads) {
  LateStudy study({.ranks = 2});
  study.ranks[1].start();
  study.keep_pace(8);
  EXPECT_LT(study.longest_wait(), 2s);
  study.expect_recovery();
}

uint64_t values_kept(SimulatedStudy& study) {
  uint64_t values = 0;
  for (const coordinator::RankHealth& rank : study.leader()->health().ranks)
    values += rank.stats.values_kept;
  return values;
}

// Runs end faster than the servers can take them, for a while.
void saturate(SimulatedStudy& study) {
  for (RunId run = 0; run < study.shape.runs; ++run) {
    study.launch(run);
    study.world.run_for(100ms);
  }
  study.await(
      "every run", [&] { return std::ranges::all_of(study.solvers, &Solver::counted); }, 300s);
}

TEST(LateShards, SaturatedStudyHandsNothingOff) {
  SimulatedStudy study({.ranks = 8, .runs = 60, .shards = 32});
  for (RankMachine& rank : study.ranks) rank.node().compute_delay = 1500ms;
  saturate(study);
  EXPECT_EQ(values_kept(study), 0);
}

TEST(LateShards, RankThatPausedInASaturatedStudyCatchesUp) {
  SimulatedStudy study({.ranks = 8, .runs = 100, .shards = 32, .staged_runs = 4});
  for (RankMachine& rank : study.ranks) rank.node().compute_delay = 400ms;
  Node& paused = study.ranks[1].node();
  study.world.after(3s, [&] { paused.pause(); });
  const Ticker waker(study.add_node("waker"), 100ms, [&] {
    if (paused.paused() && !study.keepers().empty())
      study.world.after(1s, [&] { paused.resume(); });
  });
  saturate(study);
  const uint64_t values_of_a_run = study.layout.run_values({0, study.layout.shards()});
  EXPECT_GT(values_kept(study), 0);
  EXPECT_LT(values_kept(study), 12 * values_of_a_run);  // each run that misses it adds 3/8
}

TEST(LateShards, HealthyShardsAnswerAtOnceAndLateOnesOnceTheyHaveTheEpoch) {
  LateStudy study({.ranks = 4});
  const View before = study.try_view(1s, 60s).value();
  study.make_shards_late();
  const View view = study.try_view(1s, 60s).value();
  ASSERT_THAT(view.manifest, SizeIs(8));
  for (ShardId shard = 0; shard < study.layout.shards(); ++shard) {
    const bool late = before.holders[shard].front() == study.ranks[1].node().address();
    EXPECT_EQ(study.try_read(view, shard, 0).has_value(), !late) << "shard " << shard;
  }
  study.world.run_for(15s);
  EXPECT_TRUE(study.try_read(view));
}

TEST(LateShards, RunThatIsTooBigToKeepWaitsAndHoldsUpNoOther) {
  LateStudy study({.ranks = 4, .rank_timeout = 20s});
  Solver& big = study.start_run(study.next_run_++, study.shape.steps - 1, {.unbuffered = true});
  study.ranks[1].node().work_time = 4s;
  big.go_on();
  study.keep_pace(3);
  EXPECT_LT(study.longest_wait(), 2s);
  study.ranks[1].node().work_time = 500us;
  study.await(
      "its outcome", [&] { return big.outcome().has_value(); }, 120s);
  study.query();
}

TEST(LateShards, FullBudgetMakesCommitsWaitUntilTheShardsHaveCaughtUp) {
  constexpr uint64_t kBudget = 4000;
  LateStudy study({.ranks = 4, .handoff_bytes = kBudget});
  study.slow_loads(30s);
  study.ranks[1].cut_power();
  study.keep_pace(20);
  EXPECT_TRUE(study.solvers[3].counted());
  EXPECT_FALSE(study.solvers.back().outcome());
  for (RankMachine* keeper : study.keepers()) {
    uint64_t bytes = 0;
    for (const auto& [name, contents] : keeper->disk().image())
      bytes += name.starts_with("handoff-") ? contents.size() : 0;
    EXPECT_LE(bytes, kBudget);
  }
  EXPECT_THAT(study.complaint(), HasSubstr("server.handoff_disk"));
  study.expect_recovery();
  EXPECT_THAT(study.complaint(), IsEmpty());
}

// The disks have room for a dead rank's shards, but not for those and a whole budget of handoffs.
void lose_a_rank_on_tight_disks(uint64_t seed) {
  for (const bool comes_back : {true, false}) {
    LateStudy study({.seed = seed, .ranks = 4, .shard_cells = 64, .checkpoint_log_ratio = 0.25});
    study.slow_loads(0s);
    study.complete_runs(3, study.next_run_ = 100);
    study.world.run_for(5s);
    const uint64_t used = study.ranks[0].disk().used_bytes();
    for (RankMachine& rank : study.ranks) {
      rank.disk_reserve = 2 * used / 5;
      rank.disk().capacity = 5 * used / 2;
      rank.kill();
      rank.start();
    }
    study.world.run_for(10s);

    study.slow_loads(20s);
    study.ranks[1].cut_power();
    for (; study.next_run_ < 250; study.world.run_for(120ms)) study.launch(study.next_run_++);
    EXPECT_THAT(study.keepers(), testing::Not(IsEmpty()));
    study.slow_loads(0s);
    if (comes_back) study.ranks[1].start();
    study.await(
        "every run", [&] { return std::ranges::all_of(study.solvers, &Solver::counted); }, 300s);
    EXPECT_THAT(study.query().manifest, SizeIs(250));
  }
}

TEST(LateShards, HandoffsLeaveRoomForTheCopiesThatTheyWaitFor) { lose_a_rank_on_tight_disks(1); }

// With this seed, a new holder keeps handoffs of shards that have caught up, and lacks room to
// copy.
TEST(LateShards, HandoffsThatAreNoLongerNeededMakeRoomForTheLastCopy) {
  lose_a_rank_on_tight_disks((uint64_t{44} << 32) + 1);
}

TEST(Keeper, ThatDiesIsNotMissed) {
  LateStudy study({.ranks = 6});
  study.make_shards_late();
  study.ranks[1].start();
  RankMachine& keeper = *study.keepers().back();
  study.checker.harm(keeper);
  keeper.destroy();
  study.keep_pace(5);
  study.expect_recovery();
}

TEST(Keeper, ThatHoldsNoShardMayBeLostJustAfterItsHandoffIsCounted) {
  SimulatedStudy study({.ranks = 8, .shards = 1, .rank_timeout = 20s});
  study.complete_runs(0, 1);
  RankMachine& keeper = study.ranks[1];
  keeper.kill();  // for long enough that another votes in its place
  study.world.run_for(30s);
  keeper.start();
  study.complete_runs(1, 2);
  study.world.run_for(30s);
  ASSERT_FALSE(Autopsy(study).votes(keeper.name()));

  study.ranks[7].node().pause();  // the primary
  Solver& solver = study.launch(2);
  study.await("a handoff", [&] { return keeper.keeps_handoffs(); });
  Node& leader = study.leader()->node();
  leader.pause();  // so that it reads the report only afterwards
  study.world.run_for(200ms);
  ASSERT_FALSE(solver.counted());
  study.checker.harm(keeper);
  keeper.destroy();
  study.checker.note_repaired_disks();
  leader.resume();

  EXPECT_TRUE(study.finish(solver).counted);
  study.ranks[7].node().resume();
  EXPECT_THAT(study.query().manifest, SizeIs(3));
}

TEST(Keeper, ThatIsSilentWhenNamedIsJoinedByAnother) {
  LateStudy study({.ranks = 8, .rank_timeout = 20s});
  study.ranks[1].kill();
  study.keep_pace(2);
  study.on_launch = [&](Solver& solver) {
    study.fabric.cut(solver.node().address(), study.ranks[4].node().address());
  };
  study.keep_pace(5);
  EXPECT_LT(study.longest_wait(), 2s);
}

TEST(Keeper, ThatComesBackOnAnOldDiskLosesNothing) {
  LateStudy study({.ranks = 4});
  study.ranks[1].cut_power();
  study.keep_pace(3);
  RankMachine& keeper = *study.keepers().front();
  const SimulatedDisk::Image old = keeper.disk().image();
  study.keep_pace(3);
  study.checker.harm(keeper);
  keeper.swap_disk(old);
  study.start_all();
  study.keep_pace(3);
  study.expect_recovery();
}

// The late shards' runs are nowhere else, and each keeper reads one file at a time.
TEST(Keeper, ThatRestartsJoinsBeforeItHasReadItsHandoffsAndLosesNone) {
  LateStudy study({.ranks = 3, .unindexed_bytes = 0});
  study.slow_loads(60s);
  study.ranks[1].cut_power();
  study.keep_pace(20);
  const auto reported = [&] {
    uint32_t handoffs = 0;
    for (const coordinator::RankHealth& rank : study.status().ranks) {
      if (rank.card.name != study.ranks[1].name()) handoffs += rank.handoffs;
    }
    return handoffs;
  };
  const uint32_t all = reported();
  ASSERT_GT(all, 20);
  for (RankMachine* keeper : study.keepers()) {
    keeper->cut_power();
    keeper->node().commit_disk_delay = 500ms;
    keeper->start();
  }
  study.world.run_for(4s);
  EXPECT_THAT(reported(), testing::AllOf(testing::Gt(2), testing::Lt(all)));

  for (RankMachine& rank : study.ranks) rank.node().commit_disk_delay = {};
  study.slow_loads(0s);
  study.start_all();
  study.keep_pace(3);
  study.expect_recovery();
}

TEST(Keeper, WhoseHandoffsRotIsPassedOver) {
  LateStudy study({.ranks = 4});
  study.make_shards_late();
  RankMachine& keeper = *study.keepers().front();
  study.checker.harm(keeper);
  for (const std::string& name : keeper.disk().list()) {
    if (name.starts_with("handoff")) keeper.disk().flip_bit(name);
  }
  study.expect_recovery();
}

// They have the only copies of those runs' values for the late shards.
TEST(Keeper, KeepsHandoffsThatCannotBeReadForAWhile) {
  LateStudy study({.ranks = 3});
  study.make_shards_late();
  const auto keepers = study.keepers();
  for (RankMachine* keeper : keepers) {
    for (const std::string& name : keeper->disk().list()) {
      if (name.starts_with("handoff")) keeper->disk().make_unreadable(name);
    }
  }
  study.world.run_for(40s);
  for (RankMachine* keeper : keepers) keeper->disk().heal();
  study.expect_recovery();
}

TEST(Keeper, DeletesHandoffsThatCanNeverBeReadThoughNoFurtherRunComes) {
  LateStudy study({.ranks = 3});
  study.make_shards_late();
  RankMachine& keeper = *study.keepers().front();
  study.checker.harm(keeper);
  for (const std::string& name : keeper.disk().list()) {
    if (name.starts_with("handoff")) keeper.disk().make_unreadable(name);
  }
  keeper.start();
  study.slow_loads(0s);
  study.start_all();
  study.await_rest();
}

// The new rank joins while shards are short of copies, and is given none that it must pass on.
RankMachine& join_while_shards_are_late(LateStudy& study) {
  study.slow_loads(40s);
  study.ranks[1].cut_power();
  study.keep_pace(4);
  RankMachine& spare = study.add_rank();
  study.keep_pace(4);
  return spare;
}

TEST(Keeper, ThatIsDrainedStaysUntilItsHandoffsAreSpent) {
  LateStudy study({.ranks = 4});
  RankMachine& spare = join_while_shards_are_late(study);
  ASSERT_THAT(study.keepers(), Contains(&spare));
  study.submit({protocol::Drain{spare.name()}});
  study.keep_pace(15);
  EXPECT_FALSE(spare.retired());
  study.await(
      "it to retire", [&] { return spare.retired(); }, 120s);
  EXPECT_TRUE(Autopsy(study).fully_replicated());
  study.expect_recovery();
}

// The failure may pass, and the files may then prove to be the last copies of some runs.
TEST(Keeper, ThatIsDrainedStaysWhileItCannotReadHandoffsThatMayBeNeeded) {
  for (const bool restarts : {false, true}) {
    LateStudy study({.ranks = 4});
    RankMachine& spare = join_while_shards_are_late(study);
    ASSERT_THAT(study.keepers(), Contains(&spare));
    study.checker.harm(spare);
    for (const std::string& name : spare.disk().list()) {
      if (name.starts_with("handoff")) spare.disk().make_unreadable(name);
    }
    if (restarts) spare.start();
    study.submit({protocol::Drain{spare.name()}});
    study.world.run_for(15s);
    ASSERT_FALSE(Autopsy(study).fully_replicated());
    EXPECT_FALSE(spare.retired());
    const coordinator::RankHealth seen = study.leader()->health().ranks.back();
    EXPECT_GT(seen.handoffs, 0u);
    EXPECT_EQ(seen.state, coordinator::RankHealth::State::kDraining);
    study.await(
        "it to retire, though the files never mend", [&] { return spare.retired(); }, 200s);
    EXPECT_TRUE(Autopsy(study).fully_replicated());
  }
}

// Its disk may have the last copy of a run, and a drain's end tells the operator to delete it.
TEST(Keeper, ThatIsDrainedWhileItIsDownIsNotSaidToKeepNothingUntilTheShardsHaveCaughtUp) {
  LateStudy study({.ranks = 4});
  RankMachine& spare = join_while_shards_are_late(study);
  ASSERT_THAT(study.keepers(), Contains(&spare));
  spare.cut_power();
  study.submit({protocol::Drain{spare.name()}});
  study.await(
      "the leader to say that it keeps nothing",
      [&] { return study.leader()->health().ranks.back().handoffs == 0; }, 200s);
  EXPECT_TRUE(Autopsy(study).fully_replicated());
  study.expect_recovery();
}

// As after a backup was written over the study, or its files were copied while it ran.
TEST(Keeper, DeletesHandoffsOfAFutureThatNeverHappened) {
  LateStudy study({.ranks = 4}), future({.ranks = 4});
  future.make_shards_late();
  SimulatedDisk::Image mixed = study.ranks[0].disk().image();
  for (const auto& [name, contents] : future.keepers().front()->disk().image()) {
    if (name.starts_with("handoff-")) mixed[name] = contents;
  }
  study.ranks[0].swap_disk(mixed);
  study.start_all();
  study.submit({protocol::Drain{study.ranks[0].name()}});
  study.await("it to retire", [&] { return study.ranks[0].retired(); });
}

TEST(LateShards, PrimaryWhoseLogLagsItsMemoryWritesNoCheckpointForThat) {
  LateStudy study({.ranks = 4, .checkpoint_log_ratio = 1000});
  for (RankMachine& rank : study.ranks) rank.node().work_time = 20ms;
  study.ranks[1].cut_power();
  study.keep_pace(25);
  study.expect_recovery();
  for (const coordinator::RankHealth& rank : study.leader()->health().ranks)
    EXPECT_EQ(rank.stats.checkpoints, 0) << rank.card.name;
}

// They had begun to load for a drain, and each has an older epoch in memory than on its disk.
TEST(LateShards, HeirsThatMustLoadAgainAreNotShedForIt) {
  LateStudy study({.ranks = 12});
  const ShedWatch watch(study);
  for (RankMachine& rank : study.ranks) rank.node().background_delay = 2500ms;
  study.submit({protocol::Drain{study.ranks[1].name()}});
  study.keep_pace(4);
  study.ranks[1].kill();
  study.keep_pace(20);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
  study.expect_recovery();
}

TEST(LateShards, NewLeaderGoesOnHandingOff) {
  LateStudy study({.ranks = 4});
  study.slow_loads(30s);
  study.make_shards_late();
  study.leader()->node().cut_power();
  study.keep_pace(10);
  EXPECT_LT(study.longest_wait(), 5s);
  study.expect_recovery();
}

TEST(LateShards, SurviveAPowerCutWithNoSolverLeftAndTheLatePrimaryGone) {
  LateStudy study({.ranks = 5});
  study.make_shards_late();
  study.checker.harm(study.ranks[1]);
  study.ranks[1].destroy();
  study.cut_all_power();
  study.etcd.forget_everything();
  study.start_all();
  study.expect_recovery();
}

TEST(LateShards, PrimaryMayWakeAtAnyMomentOfItsReplacement) {
  for (int asleep = 2; asleep < 18; asleep += 2) {
    LateStudy study({.ranks = 4});
    study.ranks[1].node().pause();
    study.keep_pace(asleep);
    study.ranks[1].node().resume();
    study.keep_pace(4);
    EXPECT_LT(study.longest_wait(), 2s) << "asleep for " << asleep;
    study.expect_recovery();
  }
}

}  // namespace
}  // namespace quorra::simulated
