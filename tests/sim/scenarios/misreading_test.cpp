// Every copy of every shard is misread at once, for a while, as on a shared file system.
#include <gmock/gmock.h>

#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

// The way in which files are misread, and whether the ranks start again meanwhile.
class Misreading : public testing::TestWithParam<std::tuple<SimulatedDisk::Misreading, bool>> {
 protected:
  static void misread_for_a_while(SimulatedStudy& study, const View& view) {
    const auto [way, restarts] = GetParam();
    for (RankMachine& rank : study.ranks) {
      rank.disk().misreading = way;
      rank.disk().misread_prefix = "shard-";
      if (restarts) rank.start();
    }
    study.try_read(view);
    study.world.run_for(10s);
    for (RankMachine& rank : study.ranks) rank.disk().misreading = {};
  }
};

TEST_P(Misreading, TheStudyIsWholeAndGoesOnSoonAfterItPasses) {
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    Shape shape{.seed = seed, .ranks = 3, .runs = 20};
    shape.checkpoint_log_ratio = 0.5;
    shape.keep_values = seed % 2 == 0;
    SimulatedStudy study(shape);
    study.complete_runs(0, 12);
    misread_for_a_while(study, study.try_view(5s).value());
    const Time passed = study.world.now();
    study.complete_runs(12, 13);
    EXPECT_EQ(study.query().manifest.size(), 13);
    EXPECT_LT(study.world.now() - passed, 5s) << "seed " << seed;
    study.await_rest();
  }
}

TEST_P(Misreading, APinnedEpochOutlivesIt) {
  Shape shape{.ranks = 2, .runs = 40};
  shape.checkpoint_log_ratio = 0.1;
  SimulatedStudy study(shape);
  study.complete_runs(0, 12);
  const View pinned = study.try_view(5s, 10min).value();
  study.complete_runs(12, 40);
  for (RankMachine& rank : study.ranks) rank.start();  // so that it is in no memory
  study.world.run_for(5s);
  misread_for_a_while(study, pinned);
  study.world.run_for(3s);
  EXPECT_TRUE(study.try_read(pinned));
}

TEST_P(Misreading, APinnedEpochOutlivesItOnRanksThatKeepAShardOnlyForThat) {
  Shape shape{.ranks = 2, .runs = 40};
  shape.checkpoint_log_ratio = 0.1;
  SimulatedStudy study(shape);
  study.complete_runs(0, 12);
  const View pinned = study.try_view(5s, 10min).value();
  study.complete_runs(12, 40);
  while (study.ranks.size() < 6) study.add_rank();
  study.world.run_for(30s);
  for (RankMachine& rank : study.ranks) rank.start();  // so that it is in no memory
  study.world.run_for(5s);
  const auto [way, restarts] = GetParam();
  for (const size_t first : {0, 1}) {
    study.ranks[first].disk().misreading = way;
    study.ranks[first].disk().misread_prefix = "shard-";
    if (restarts) study.ranks[first].start();
  }
  for (ShardId shard = 0; shard < shape.shards; ++shard) study.try_read(pinned, shard, 0);
  study.world.run_for(10s);
  for (RankMachine& rank : study.ranks) rank.disk().misreading = {};
  study.world.run_for(3s);
  EXPECT_TRUE(study.try_read(pinned));
}

INSTANTIATE_TEST_SUITE_P(EveryWay, Misreading,
                         testing::Combine(testing::ValuesIn(SimulatedDisk::kMisreadings),
                                          testing::Bool()));

}  // namespace
}  // namespace quorra::simulated
