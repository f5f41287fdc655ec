// However short memory is, admitted runs finish, and nobody starves.
#include <gmock/gmock.h>

#include "rank/store/segment.h"
#include "sim/simulated_study.h"
#include "study/descriptors.h"

namespace quorra::simulated {
namespace {

using testing::AllOf;
using testing::Each;
using testing::Ge;
using testing::HasSubstr;
using testing::Le;
using testing::SizeIs;

TEST(Overload, UnbufferedRunThatFailoversLeaveNoRoomForIsRunAgainAtNoCost) {
  SimulatedStudy study({.ranks = 6, .steps = 6, .staged_runs = 4});
  study.complete_runs(2, 3);
  Solver& first = study.start_run(0, 0, {.unbuffered = true});
  Solver& second = study.start_run(1, 0, {.unbuffered = true});
  for (size_t rank = 2; rank < 6; ++rank) {  // the last two have three times the share: one slot
    study.ranks[rank].destroy();
    study.world.run_for(20s);
  }

  EXPECT_THAT(study.finish(second).reason, HasSubstr("no longer have room"));
  study.submit({}, [](const protocol::LedgerState& ledger) {
    EXPECT_FALSE(ledger.attempts_at(1)[0].counts);
  });
  EXPECT_TRUE(study.finish(first).counted);
  EXPECT_TRUE(study.finish(study.launch(1, {.unbuffered = true})).counted);
}

// Returns the most links from solvers that any rank had meanwhile.
uint64_t finish_all(SimulatedStudy& study) {
  uint64_t most = 0;
  study.await(
      "every outcome",
      [&] {
        for (const coordinator::RankHealth& rank : study.leader()
                                                       ? study.leader()->health().ranks
                                                       : std::vector<coordinator::RankHealth>()) {
          most = std::max(most, rank.stats.senders);
        }
        return std::ranges::all_of(study.solvers, [](auto& one) { return !!one.outcome(); });
      },
      300s);
  for (const Solver& solver : study.solvers) EXPECT_TRUE(solver.counted());
  return most;
}

size_t admitted(const SimulatedStudy& study) {
  return std::ranges::count_if(study.solvers, &Solver::admitted);
}

// Each of three ranks holds four of the six shards, and has descriptors for this many senders.
constexpr size_t rank_descriptors(size_t senders) {
  return study::kReservedDescriptors + 2 * 3 + 4 * study::kFilesPerShard + senders;
}

TEST(Overload, RunsAreAdmittedOnlyWhileEveryRankHasDescriptorsForTheirLinks) {
  SimulatedStudy study({.runs = 20, .rank_descriptors = rank_descriptors(10)});
  for (RunId run = 0; run < 20; ++run) study.launch(run, {.senders = 6, .stop_after_steps = 1});
  study.world.run_for(20s);
  EXPECT_EQ(admitted(study), 5);

  for (Solver& solver : study.solvers) solver.go_on();
  EXPECT_LE(finish_all(study), 10);
}

TEST(Overload, RanksThatInheritMoreSendersThanTheyHaveDescriptorsForStillFinishEveryRun) {
  SimulatedStudy study({.runs = 20, .rank_descriptors = rank_descriptors(30)});
  for (RunId run = 0; run < 20; ++run) study.launch(run, {.senders = 6, .stop_after_steps = 1});
  study.world.run_for(20s);
  ASSERT_EQ(admitted(study), 15);

  study.ranks[2].destroy();  // the others now hold every shard, which leaves room for 8 senders
  study.world.run_for(20s);
  for (Solver& solver : study.solvers) solver.go_on();
  for (const coordinator::RankHealth& rank : study.leader()->health().ranks) {
    if (rank.card.name == "rank-2") continue;
    EXPECT_LE(rank.stats.senders, 8);
  }
  finish_all(study);
}

TEST(Overload, SolversThatTheLeaderHasNoDescriptorsForCallAgainLater) {
  SimulatedStudy study({.runs = 50, .coordinator_descriptors = study::kFewestDescriptors});
  study.await_rest();
  for (RunId run = 0; run < 50; ++run) study.launch(run, {.stop_after_steps = 1});
  study.world.run_for(20s);
  EXPECT_EQ(admitted(study), study::most_attempts_of_coordinator(study::kFewestDescriptors, 3));

  study.leader()->node().kill();
  for (Solver& solver : study.solvers) solver.go_on();
  finish_all(study);
}

// A seed found this with a machine that had lost its power. A suspended job keeps its link for
// good.
TEST(Overload, WaitingSolversThatFallSilentGiveUpTheLeadersDescriptors) {
  SimulatedStudy study({.runs = 50, .coordinator_descriptors = study::kFewestDescriptors});
  study.await_rest();
  for (RunId run = 0; run < 40; ++run)
    study.launch(run, {.unbuffered = true, .stop_after_steps = 1});
  study.world.run_for(5s);
  for (Solver& solver : study.solvers) {
    if (!solver.admitted()) solver.node().pause();
  }
  study.complete_runs(40, 41);

  for (Solver& solver : study.solvers) {
    solver.node().resume();
    if (!solver.outcome()) solver.go_on();
  }
  finish_all(study);
}

TEST(Overload, WaitingSolverThatGivesUpAndLosesPowerKeepsNoDescriptor) {
  SimulatedStudy study({.coordinators = 1, .coordinator_descriptors = study::kReservedDescriptors});
  Solver& first = study.start_run(0, 1);
  Solver& quitter = study.launch(1);
  quitter.abandon();
  study.world.run_for(500ms);
  ASSERT_FALSE(quitter.outcome()) << "the leader has a descriptor for one attempt only";
  quitter.node().cut_power();

  EXPECT_TRUE(study.finish(first).counted);
  study.complete_runs(2, 3);
}

TEST(Overload, FinishedRunsAreNotBlamedForWaitingBehindAnUnbufferedOne) {
  SimulatedStudy study({.steps = 6, .staged_runs = 1, .step_timeout = 80s});
  Solver& big = study.start_run(0, 0, {.unbuffered = true});
  Solver& small = study.launch(1);
  for (int step = 0; step < 6; ++step) {
    study.world.run_for(60s);
    big.go_on(1);
  }
  study.await(
      "both outcomes", [&] { return big.outcome() && small.outcome(); }, 40s);
  EXPECT_TRUE(big.counted());
  EXPECT_TRUE(small.counted()) << small.outcome()->reason;
}

TEST(Overload, UnbufferedRunsTakeTurnsWithOthersAtASingleSlot) {
  SimulatedStudy study({.runs = 50, .staged_runs = 1});
  Solver& holder = study.start_run(0, 1, {.unbuffered = true});
  for (RunId run = 1; run < 20; ++run) study.launch(run, {.unbuffered = true});
  for (RunId run = 20; run < 50; ++run) study.launch(run);
  study.world.run_for(10s);

  holder.go_on();
  for (Solver& solver : study.solvers) EXPECT_TRUE(study.finish(solver).counted);
  const std::vector<RunId> manifest = study.query().manifest;
  EXPECT_THAT(std::vector(manifest.begin() + 1, manifest.begin() + 31), Each(Ge(20)));
}

TEST(Overload, RunsThatMadeWayOnceFoldedAreSentAgainIfTheirProposalFails) {
  SimulatedStudy study({.runs = 30, .staged_runs = 4});
  study.complete_runs(0, 1);
  for (RunId run = 1; run < 30; ++run) study.start_run(run, 2, {.step_time = 0ms});
  study.fabric.cut(study.ranks[0].node().address(), study.ranks[1].node().address());
  for (Solver& solver : study.solvers) solver.go_on();
  study.world.run_for(1s);
  ASSERT_EQ(std::ranges::count_if(study.solvers, &Solver::counted), 1);

  study.ranks[0].start();
  study.fabric.heal();
  for (Solver& solver : study.solvers) EXPECT_TRUE(study.finish(solver).counted);
  EXPECT_THAT(study.query().manifest, SizeIs(30));
}

// Three ranks that each hold four copies, with room for records of about five runs' values.
class ShortOfRecordMemory : public testing::Test {
 protected:
  static constexpr uint64_t kRoom = 1000;

  ShortOfRecordMemory() {
    study.fabric.on_send = [this, checker = study.fabric.on_send](const Node& from,
                                                                  const Address& to, ByteView head,
                                                                  const Buffer& payload) {
      checker(from, to, head, payload);
      if (!std::holds_alternative<wire::Record>(decode<wire::Message>(head))) return;
      largest = std::max(largest, rank::parse_header(kStudyId, payload.view()).payload_bytes);
    };
  }

  void commit_a_wave() {
    for (RunId run = 0; run < 60; ++run) study.start_run(run, 2, {.step_time = 0ms});
    for (Solver& solver : study.solvers) solver.go_on();
    for (Solver& solver : study.solvers) EXPECT_TRUE(study.finish(solver).counted);
    EXPECT_THAT(study.query().manifest, SizeIs(60));
  }

  SimulatedStudy study{{.runs = 60, .staged_runs = 60, .record_bytes = 4 * kRoom}};
  uint64_t largest = 0;
};

TEST_F(ShortOfRecordMemory, AWaveIsCutIntoBatchesWhoseRecordsFit) {
  commit_a_wave();
  EXPECT_THAT(largest, AllOf(Ge(kRoom / 2), Le(kRoom)));
}

TEST_F(ShortOfRecordMemory, ABatchWithLargerRecordsThanForetoldIsRefusedAndCut) {
  bool refused = false;
  study.fabric.tamper = [&](Bytes& head) {
    auto message = decode<wire::Message>(head);
    auto* report = std::get_if<wire::Report>(&message);
    if (!report || (refused = refused || report->refused != 0)) return;
    report->record_bytes_per_run = 1;
    head = encode(message);
  };
  commit_a_wave();
  EXPECT_TRUE(refused);
  EXPECT_LE(largest, kRoom);
}

}  // namespace
}  // namespace quorra::simulated
