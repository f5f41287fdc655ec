// Servers that cannot keep up slow the study down, and do none of its work twice.
#include <gmock/gmock.h>

#include "sim/gap_watch.h"
#include "sim/shed_watch.h"

namespace quorra::simulated {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Key;
using wire::RankStats;

// More cheaply than await(), which looks after every event.
void finish_all(SimulatedStudy& study) {
  for (int second = 0; !std::ranges::all_of(study.solvers, &Solver::counted); ++second) {
    ASSERT_LT(second, 600);
    study.world.run_for(1s);
  }
}

// All its runs finish at once, and a rank needs a second for an epoch of a few.
class Saturation : public testing::Test {
 protected:
  Saturation() {
    study.complete_runs(0, 3);
    for (RankMachine& rank : study.ranks) rank.node().compute_delay = 1s;
    for (RunId run = 3; run < study.shape.runs; ++run) study.launch(run);
    study.world.run_for(5s);
  }

  uint64_t total(uint64_t RankStats::*figure) {
    uint64_t sum = 0;
    for (const coordinator::RankHealth& rank : study.status().ranks) sum += rank.stats.*figure;
    return sum;
  }

  SimulatedStudy study{{.ranks = 6, .runs = 200, .shards = 12, .staged_runs = 4}};
  const ShedWatch watch{study};
};

TEST_F(Saturation, RanksThatTakeTurnsToBeSlowAreNeitherPassedOverNorShed) {
  for (size_t turn = 0; turn < 4; ++turn) {
    Node& slow = study.ranks[turn % 2].node();
    slow.compute_delay = 4s;
    study.world.run_for(15s);
    slow.compute_delay = 1s;
  }
  finish_all(study);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
  EXPECT_EQ(total(&RankStats::values_kept), 0);
  EXPECT_LT(total(&RankStats::bytes_resent), total(&RankStats::bytes_received) / 20);
}

TEST_F(Saturation, ARankThatIsFarSlowerThanTheOthersIsPassedOverAndThenShed) {
  study.ranks[4].node().compute_delay = 1min;
  const GapWatch gaps(study);
  study.world.run_for(35s);
  EXPECT_LT(seconds(gaps.longest), 25) << "half of the time that the backlog takes";
  EXPECT_THAT(watch.first_shed_at, ElementsAre(Key("rank-4")));
  EXPECT_GT(total(&RankStats::bytes_resent), 0);
}

// A count takes 10 s, as does deleting its log, and the runs would fill a log in much less.
TEST(Pacing, SlowCountsSpaceOutTheAcknowledgmentsAndDoNotStopThem) {
  SimulatedStudy study({.replicas = 1,
                        .runs = 300,
                        .binned = 1,
                        .runs_worth_a_state = 16,
                        .checkpoint_log_ratio = 2});
  for (RankMachine& rank : study.ranks) rank.node().background_delay = 10s;
  const ShedWatch watch(study);
  const GapWatch gaps(study);
  for (RunId run = 0; run < study.shape.runs; ++run, study.world.run_for(200ms)) study.launch(run);
  finish_all(study);
  EXPECT_LT(seconds(gaps.longest), 5);
  EXPECT_THAT(watch.first_shed_at, IsEmpty());
}

}  // namespace
}  // namespace quorra::simulated
