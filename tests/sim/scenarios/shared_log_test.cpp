// A rank's shards share its log, and yet none pays for another's damage or idleness.
#include <gmock/gmock.h>

#include "rank/shard_arithmetic.h"
#include "rank/store/shared_files.h"
#include "sim/autopsy.h"
#include "sim/simulated_study.h"
#include "study/log_limits.h"

namespace quorra::simulated {
namespace {

using testing::IsEmpty;
using testing::Not;
using testing::SizeIs;

std::vector<std::string> shared_files(const RankMachine& rank) {
  std::vector<std::string> names = rank.disk().list();
  std::erase_if(names, std::not_fn(rank::SharedFiles::is_shared));
  return names;
}

TEST(SharedLog, DamageOnBothRanksIsRepairedFromEachOther) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedStudy study({.seed = seed, .ranks = 2});
    study.complete_runs(0, 8);
    const Snapshot before = study.query();
    study.await_rest();
    for (RankMachine& rank : study.ranks) {
      ASSERT_THAT(shared_files(rank), Not(IsEmpty()));
      study.checker.harm(rank);
      const std::string name = shared_files(rank).front();
      if (seed % 2 == 0) {
        rank.disk().spoil_a_block(name);
      } else {
        rank.disk().flip_bit(name);
      }
      ASSERT_FALSE(Autopsy(study).fully_replicated()) << "seed " << seed;
      study.await("the repair", [&] { return Autopsy(study).fully_replicated(); });
    }
    study.cut_all_power();
    study.start_all();
    EXPECT_EQ(study.query().maps, before.maps) << "seed " << seed;
  }
}

TEST(SharedLog, RankThatIsShortOfDiskSharesNothing) {
  SimulatedStudy study({.ranks = 2, .runs = 40});
  study.complete_runs(0, 8);
  RankMachine& rank = study.ranks[0];
  ASSERT_THAT(shared_files(rank), Not(IsEmpty()));
  rank.disk().capacity = study.shape.handoff_bytes / 2;
  study.world.run_for(10s);
  study.complete_runs(8, 40);
  EXPECT_THAT(study.query().manifest, SizeIs(40));
  study.await_rest();
  EXPECT_THAT(shared_files(rank), IsEmpty());
  EXPECT_THAT(shared_files(study.ranks[1]), Not(IsEmpty()));
}

TEST(SharedLog, FilesKeepToThePlanThroughManyCheckpoints) {
  constexpr ShardId kShards = 16;
  constexpr RunId kRuns = 800;
  SimulatedStudy study({.ranks = 2,
                        .runs = kRuns,
                        .shards = kShards,
                        .shard_cells = 512,
                        .steps = 1,
                        .estimator = estimator::EstimatorKind::kCompact,
                        .checkpoint_log_ratio = 2});
  const auto state = double(rank::ShardArithmetic(study.layout).state_bytes(0, kRuns));
  for (RunId run = 0; run < kRuns; run += 20) {
    study.complete_runs(run, run + 20);
    study.world.run_for(2s);
    uint64_t bytes = 0;
    for (const auto& [name, contents] : study.ranks[0].disk().image())
      bytes += name.starts_with("shard-") * contents.size();
    ASSERT_THAT(shared_files(study.ranks[0]), Not(IsEmpty()));
    ASSERT_LE(double(bytes) / kShards / state, 1.05 + study::mean_log(2, kShards)) << run;
  }
}

}  // namespace
}  // namespace quorra::simulated
