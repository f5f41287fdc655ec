// A rank loads no more than its host has memory for, and memory anywhere frees the study.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::Each;
using testing::Field;
using testing::HasSubstr;
using testing::Ne;
using testing::Not;
using testing::SizeIs;
using State = coordinator::RankHealth::State;

void await_memory_named(SimulatedStudy& study) {
  study.await("memory to be named",
              [&] { return study.complaint().find("memory for all") != std::string::npos; });
}

uint32_t primaries_of(SimulatedStudy& study, const RankName& name) {
  for (const coordinator::RankHealth& rank : study.status().ranks) {
    if (rank.card.name == name) return rank.primaries;
  }
  return 0;
}

TEST(ShortMemory, StudyThatNoLongerFitsWaitsServesItsMapsAndGoesOnWithANewHost) {
  SimulatedStudy study({.ranks = 4, .shards = 8, .loaded_shards = 2});
  study.complete_runs(0, 3);
  study.ranks[0].destroy();
  await_memory_named(study);
  Solver& solver = study.launch(3);
  study.world.run_for(90s);
  EXPECT_THAT(study.query().manifest, SizeIs(3));
  EXPECT_THAT(study.status().ranks, Each(Field(&coordinator::RankHealth::state, Ne(State::kSlow))));

  study.add_rank();
  EXPECT_TRUE(study.finish(solver).counted);
  study.complete_runs(4, 8);
  study.await_rest();
}

uint64_t shards_on_disk(SimulatedStudy& study) {
  uint64_t shards = 0;
  for (const coordinator::RankHealth& rank : study.status().ranks)
    shards += rank.state == State::kDown ? 0 : rank.stats.shards_on_disk;
  return shards;
}

TEST(ShortMemory, StudyThatNoLongerFitsGoesOnFromDiskUntilThereIsANewHost) {
  SimulatedStudy study(
      {.ranks = 4, .runs = 40, .shards = 8, .loaded_shards = 2, .from_disk = true});
  study.complete_runs(0, 3);
  study.checker.harm(study.ranks[0]);
  study.ranks[0].destroy();
  study.complete_runs(3, 30);
  EXPECT_THAT(study.query().manifest, SizeIs(30));
  EXPECT_GT(shards_on_disk(study), 0);

  study.add_rank();
  study.await("every state to be in memory", [&] { return shards_on_disk(study) == 0; });
  study.complete_runs(30, 40);
  study.await_rest();
  study.query();
}

TEST(ShortMemory, OnlyAStateOnDiskKeepsItsLogShortForEachFoldToReplay) {
  for (const uint64_t budget : {uint64_t{0}, UINT64_MAX}) {
    SimulatedStudy study({.runs = 100,
                          .estimator = estimator::EstimatorKind::kStated,
                          .rising = true,
                          .from_disk = true,
                          .overflow_bytes = budget,
                          .checkpoint_log_ratio = 1000});

    study.complete_runs(0, 80);

    EXPECT_EQ(shards_on_disk(study) > 0, budget == 0);
    EXPECT_EQ(study.status().ranks[0].stats.checkpoints > 0, budget == 0);
  }
}

TEST(ShortMemory, StatesThatOutgrowTheirOverflowAreFoldedFromDiskThroughRestartsAndDamage) {
  constexpr uint64_t kBudget = 2000;
  SimulatedStudy study({.runs = 60,
                        .estimator = estimator::EstimatorKind::kStated,
                        .rising = true,
                        .from_disk = true,
                        .overflow_bytes = kBudget});
  uint64_t most_on_disk = 0;
  for (RunId run = 0; run < 60; ++run) {
    study.complete_runs(run, run + 1);
    if (run % 20 == 15) study.cut_all_power(), study.start_all();
    if (run % 20 == 10) {
      study.await_rest();
      for (const std::string& name : study.ranks[0].disk().list()) {
        if (name.starts_with("shard-")) study.ranks[0].disk().flip_bit(name);
      }
    }
    EXPECT_THAT(study.query().manifest, SizeIs(run + 1));
    study.world.run_for(2s);
    for (const coordinator::RankHealth& rank : study.status().ranks)
      EXPECT_LE(rank.stats.overflow_bytes, kBudget);
    most_on_disk = std::max(most_on_disk, shards_on_disk(study));
  }
  EXPECT_GT(most_on_disk, 0);
  study.await_rest();
}

// A state that is beyond its budget may be within it again once it is settled. And an epoch may
// have been proposed just before a rank found that it had no memory left.
TEST(ShortMemory, MoreOverflowIsAskedForOnlyOnceNoRunCanCountWithoutIt) {
  for (uint64_t budget = 0; budget <= 4000; budget += 500) {
    SimulatedStudy study({.runs = 300,
                          .estimator = estimator::EstimatorKind::kStated,
                          .rising = true,
                          .overflow_bytes = budget});
    const auto asks = [&] {
      return study.complaint().find("overflow_memory") != std::string::npos;
    };
    for (RunId run = 0; !asks(); ++run) {
      ASSERT_LT(run, 300) << budget;
      const Solver& solver = study.launch(run);
      study.await("the run to count, or the remedy", [&] { return solver.counted() || asks(); });
    }
    const Epoch epoch = study.status().epoch;

    study.launch(RunId(study.solvers.size()));

    EXPECT_FALSE(study.world.run_until([&] { return !asks(); }, 5s)) << budget;
    EXPECT_EQ(study.status().epoch, epoch) << budget;
  }
}

TEST(ShortMemory, ShardsThatWereLateTakeTurnsInMemoryUntilTheyCanBeRead) {
  SimulatedStudy study({.ranks = 4, .shards = 8, .loaded_shards = 2, .rank_timeout = 20s});
  study.complete_runs(0, 3);
  study.ranks[0].node().pause();
  study.complete_runs(3, 6);
  await_memory_named(study);
  EXPECT_THAT(study.query().manifest, SizeIs(6));

  study.ranks[0].node().resume();
  study.complete_runs(6, 9);
  study.await_rest();
}

TEST(ShortMemory, StudyGoesOnIfTheOthersHaveJustEnoughBetweenThem) {
  for (size_t lost = 0; lost < 3; ++lost) {
    SimulatedStudy study({.ranks = 6, .ranks_per_host = 2, .shards = 12, .loaded_shards = 3});
    study.complete_runs(0, 3);
    study.await_rest();
    study.ranks[2 * lost].destroy();
    study.ranks[2 * lost + 1].destroy();
    study.world.run_for(10s);
    study.complete_runs(3, 8);
    EXPECT_THAT(study.complaint(), Not(HasSubstr("memory")));
    EXPECT_THAT(study.query().manifest, SizeIs(8));
  }
}

TEST(ShortMemory, DrainingRankKeepsWhatFitsNowhereElse) {
  SimulatedStudy study({.ranks = 3, .shards = 9, .loaded_shards = 4});
  study.complete_runs(0, 3);
  study.submit({protocol::Drain{"rank-0", true}});
  study.world.run_for(20s);
  study.complete_runs(3, 6);
  EXPECT_EQ(primaries_of(study, "rank-0"), 1);

  study.add_rank();
  study.await("the drain to end", [&] { return study.ranks[0].retired(); });
  study.complete_runs(6, 9);
}

TEST(ShortMemory, RanksThatComeToOneHostShareItsMemory) {
  SimulatedStudy study({.ranks = 3, .shards = 6, .loaded_shards = 2});
  study.complete_runs(0, 3);
  study.ranks[1].start_on(study.ranks[0].host());
  await_memory_named(study);
  study.world.run_for(10s);
  for (const coordinator::RankHealth& rank : study.status().ranks)
    EXPECT_EQ(rank.most_primaries, rank.card.name == "rank-2" ? 2 : 1);
  EXPECT_THAT(study.query().manifest, SizeIs(3));

  study.add_rank();
  study.complete_runs(3, 6);
}

}  // namespace
}  // namespace quorra::simulated
