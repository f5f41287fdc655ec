// The simulation excuses no more than the protocol allows. These tests doctor what it is told.
#include <gmock/gmock.h>

#include "sim/autopsy.h"
#include "sim/simulation.h"
#include "sim/workload.h"
#include "study/descriptors.h"

namespace quorra::simulated {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Whether the simulation would accept that the next run is never counted.
bool stop_is_excused(SimulatedStudy& study) {
  const Solver& solver = study.launch(static_cast<RunId>(study.solvers.size()));
  study.world.run_for(30s);
  EXPECT_FALSE(solver.outcome());
  EXPECT_THAT(study.complaint(), HasSubstr("/data/rank-"));
  return may_stop(study, Violation("progress", "waited in vain"));
}

// As when a new checkpoint is damaged, just after the files that it replaces were deleted.
TEST(Checker, DiskIsNotRepairedByFilesThatOnlyAPowerCutWouldBringBack) {
  SimulatedStudy study({});
  study.complete_runs(0, 1);
  study.world.run_for(2s);
  RankMachine& rank = study.ranks[0];
  study.checker.harm(rank);
  study.world.run_for(2s);
  for (const std::string& name : rank.disk().list()) {
    if (name.starts_with("shard")) rank.disk().remove(name);
  }
  study.checker.note_repaired_disks();
  EXPECT_TRUE(study.checker.harmed().contains(rank.name()));

  study.world.run_for(10s);
  study.checker.note_repaired_disks();
  EXPECT_FALSE(study.checker.harmed().contains(rank.name()));
}

TEST(Checker, StopIsExcusedOnlyOnceNoDiskHasAShard) {
  SimulatedStudy study({.ranks = 2});
  study.complete_runs(0, 1);
  const SimulatedDisk::Image old[] = {study.ranks[0].disk().image(), study.ranks[1].disk().image()};
  study.complete_runs(1, 2);
  for (RankMachine& rank : study.ranks) study.checker.harm(rank);
  study.ranks[0].swap_disk(old[0]);
  study.ranks[1].kill();
  EXPECT_FALSE(stop_is_excused(study));

  study.ranks[1].swap_disk(old[1]);
  study.start_all();
  EXPECT_TRUE(stop_is_excused(study));
}

TEST(Checker, StopIsExcusedOnlyOnceReplicasVotersAreEmpty) {
  SimulatedStudy study({.ranks = 3, .shards = 1});
  study.complete_runs(0, 1);
  RankName primary;
  study.submit({},
               [&](const protocol::LedgerState& ledger) { primary = ledger.holders(0).front(); });
  study.cut_all_power();
  study.coordinators[0].start();
  std::vector<RankMachine*> others;
  for (RankMachine& rank : study.ranks) {
    study.checker.harm(rank);
    if (rank.name() != primary) others.push_back(&rank);
  }
  others[0]->swap_disk({});
  EXPECT_FALSE(stop_is_excused(study));

  others[1]->swap_disk({});
  study.start_all();
  EXPECT_TRUE(stop_is_excused(study));
}

// Two of five cannot have been all who persisted an entry, so the other three are enough.
TEST(Checker, EmptyVotersExcuseNoStopUnlessTheyAreAQuorum) {
  SimulatedStudy study({.ranks = 5, .shards = 5});
  study.complete_runs(0, 1);
  std::set<RankName> sharing;  // a shard with rank 0
  study.submit({}, [&](const protocol::LedgerState& ledger) {
    for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
      if (!ledger.holds(study.ranks[0].name(), shard)) continue;
      sharing.insert(ledger.holders(shard).begin(), ledger.holders(shard).end());
    }
  });
  const auto apart = std::ranges::find_if(
      study.ranks, [&](const RankMachine& rank) { return !sharing.contains(rank.name()); });
  ASSERT_NE(apart, study.ranks.end());
  study.cut_all_power();
  study.coordinators[0].start();
  for (RankMachine* lost : {&study.ranks[0], &*apart}) {
    study.checker.harm(*lost);
    lost->swap_disk({});
  }
  EXPECT_FALSE(stop_is_excused(study));

  study.start_all();
  study.complete_runs(2, 3);
}

TEST(Checker, EntryCountsAsPublishedThoughNoClientOrLaterEntryHasSaidSo) {
  SimulatedStudy study({.coordinators = 1});
  study.await("the founding", [&] { return study.checker.published() > 0; });
  study.etcd.set_available(false);
  study.world.run_for(5s);
  for (const size_t lost : {1, 2}) {
    study.checker.harm(study.ranks[lost]);
    study.ranks[lost].swap_disk({});
  }
  study.start_all();
  study.etcd.set_available(true);
  EXPECT_EQ(study.checker.floor().index, 0);
  EXPECT_TRUE(stop_is_excused(study));
}

TEST(Checker, DestroyedRankThatOnlyEtcdCallsAVoterExcusesNoStop) {
  SimulatedStudy study({.ranks = 2, .replicas = 1, .coordinators = 1, .shards = 1});
  study.complete_runs(0, 1);
  study.world.run_for(1s);
  RankName holder;
  study.submit({},
               [&](const protocol::LedgerState& ledger) { holder = ledger.holders(0).front(); });
  RankMachine& spare = study.ranks[study.ranks[0].name() == holder];
  study.checker.harm(spare);
  spare.destroy();
  for (RankMachine& rank : study.ranks) study.fabric.isolate(rank.node().address());
  study.viewer.submit({protocol::Place{0, {spare.name()}}}, [](const auto&, auto&) {});
  EXPECT_FALSE(stop_is_excused(study));
  ASSERT_TRUE(Autopsy(study, Autopsy::Scope::kPresent).ledger().appended().holds(spare.name(), 0));
  EXPECT_FALSE(Autopsy(study).votes(spare.name()));
}

TEST(Checker, LateDuplicateMustBeToldInWhichEpochItsRunWasCounted) {
  SimulatedStudy study({});
  study.complete_runs(0, 2);
  const wire::Outcome right = study.finish(study.launch(1));
  const wire::Outcome for_another_epoch = study.finish(study.launch(0));

  const Token duplicate = 2;  // solvers' tokens are odd
  study.checker.started(duplicate, 1);
  study.checker.admitted(duplicate);
  for (const wire::Outcome& wrong : {{.reason = "its solver was silent"}, for_another_epoch}) {
    EXPECT_THAT([&] { study.checker.told(duplicate, wrong); },
                ThrowsMessage<Violation>(HasSubstr("a duplicate is told so")));
  }
  study.checker.told(duplicate, right);
}

TEST(Checker, RunMustBeCountedOnTheStudysMeshAndRefusedOnlyOnAnother) {
  SimulatedStudy study({});
  ASSERT_TRUE(study.finish(study.launch(0, {.mesh = 0})).counted);
  const wire::Outcome refusal = study.finish(study.launch(1, {.mesh = 1}));
  ASSERT_TRUE(is_for_mesh(refusal));

  const Token on_another = 2, on_the_same = 4;
  study.checker.started(on_another, 2, 1);
  study.checker.sealed(on_another);
  EXPECT_THAT(
      [&] {
        study.checker.told(on_another, {true, 2});
      },
      ThrowsMessage<Violation>(HasSubstr("one mesh")));
  study.checker.started(on_the_same, 3, 0);
  EXPECT_THAT([&] { study.checker.told(on_the_same, refusal); },
              ThrowsMessage<Violation>(HasSubstr("one mesh")));
}

TEST(Checker, OtherMeshExcusesNoRefusalAfterAdmissionOrOnceItIsFenced) {
  SimulatedStudy study({});
  const wire::Outcome refusal{.reason = "its mesh is not that of run 0"};
  const Token other = 2, admitted = 4, late = 6;
  study.checker.started(other, 0, 1);
  study.checker.started(admitted, 1, 0);
  study.checker.admitted(admitted);
  study.checker.told(other, {.reason = "its process ended"});
  study.checker.started(late, 2, 0);
  for (Token token : {admitted, late}) {
    EXPECT_THAT([&] { study.checker.told(token, refusal); },
                ThrowsMessage<Violation>(HasSubstr("one mesh")));
  }
}

TEST(Checker, ForgottenAdmissionMayBeRefusedForItsMeshButAPublishedOneNever) {
  SimulatedStudy study({.coordinators = 1});
  study.await_rest();
  study.query();
  for (RankMachine& rank : study.ranks) rank.node().pause();
  Solver& forgotten = study.start_run(0, 1, {.mesh = 0});
  forgotten.node().pause();
  study.cut_all_power();
  study.etcd.forget_everything();
  study.start_all();
  const Solver& published = study.start_run(1, 1, {.mesh = 1});
  study.query();
  forgotten.node().resume();
  const wire::Outcome refusal = study.finish(forgotten);
  EXPECT_TRUE(is_for_mesh(refusal));

  study.checker.started(2, 2, 0);
  study.etcd.forget_everything();
  EXPECT_THAT([&] { study.checker.told(published.token(), refusal); },
              ThrowsMessage<Violation>(HasSubstr("one mesh")));
}

// Eight runs of about a minute each, which must take turns.
struct Queue {
  const char* name;
  Shape shape;
  Workload::Options load;
};

const Queue kQueues[] = {
    {"ForTheOnlySlot", {.runs = 8, .staged_runs = 1}, {.step_time = 20s, .unbuffered_share = 1}},
    {"ForDescriptors",
     {.runs = 8, .rank_descriptors = study::kReservedDescriptors},
     {.step_time = 20s}},
    {"ForTheUnbufferedSlot",
     {.runs = 8, .staged_runs = 2},
     {.step_time = 20s, .unbuffered_share = 1}}};

void expect_overrun(Workload& workload) {
  EXPECT_THAT([&] { workload.await_end(240s); }, ThrowsMessage<Violation>(HasSubstr("progress")));
}

class SolversThatQueue : public testing::TestWithParam<Queue> {
 protected:
  SimulatedStudy study{GetParam().shape};
};

// Seed 31519 of ace7833. The steps are steady: nobody waits for the last run, so its time counts.
TEST_P(SolversThatQueue, AreNoHang) {
  Workload::Options load = GetParam().load;
  load.steady = true;
  Workload(study, load).await_end(240s);
  EXPECT_GT(study.world.elapsed(), 240s);
}

TEST_P(SolversThatQueue, HideNoHangOfTheServers) {
  Workload workload(study, GetParam().load);
  study.world.run_for(5s);
  study.world.run_until([&] { return std::ranges::any_of(study.solvers, &Solver::computing); }, 5s);
  const auto at_work = std::ranges::find_if(study.solvers, &Solver::computing);
  ASSERT_NE(at_work, study.solvers.end());
  const Solver& solver = *at_work;
  for (RankMachine& rank : study.ranks) rank.node().pause();
  Duration computed{};
  const Ticker clock(study.add_node("clock"), 100ms, [&] {
    if (solver.computing()) computed += 100ms;
  });
  const Time began = study.world.now();
  expect_overrun(workload);
  EXPECT_LT(study.world.now() - began, 241s + computed);
}

// An attempt's time is counted only once it is lost, so the limit can be overrun by that much.
TEST_P(SolversThatQueue, HideNoLivelock) {
  Workload workload(study, GetParam().load);
  std::map<const Solver*, Duration> computed;
  Duration longest{};
  const Ticker saboteur(study.add_node("saboteur"), 100ms, [&] {
    for (Solver* solver : workload.running_solvers()) {
      if (solver->computing()) longest = std::max(longest, computed[solver] += 100ms);
      if (solver->steps_sent() == study.shape.steps - 1) solver->abandon();
    }
  });
  expect_overrun(workload);
  // A last step may be so short that its run gets past the saboteur, and that work was not lost.
  Duration useful{};
  for (const auto& [solver, time] : computed) useful += solver->counted() ? time : Duration{};
  EXPECT_LT(study.world.elapsed() - useful, 241s + longest);
}

INSTANTIATE_TEST_SUITE_P(, SolversThatQueue, testing::ValuesIn(kQueues),
                         [](const auto& info) { return info.param.name; });

TEST(Checker, SolversTimeCountsUnlessItHasTheRoomThatOthersNeed) {
  const Queue with_room[] = {
      {"unbuffered", {.runs = 8}, {.concurrency = 1, .step_time = 20s, .unbuffered_share = 1}},
      {"one slot", {.runs = 8, .staged_runs = 1}, {.concurrency = 1, .step_time = 20s}},
      {"few descriptors", kQueues[1].shape, {.concurrency = 1, .step_time = 20s}}};
  for (const auto& [name, shape, load] : with_room) {
    SimulatedStudy study(shape);
    Workload workload(study, load);
    expect_overrun(workload);
    EXPECT_EQ(study.world.elapsed(), 240s) << name;
  }
}

TEST(Seeds, RankThatWasKilledAsItTriedItsDiskLeavesNoFile) {
  EXPECT_EQ(simulate(3'500'070'424, false).violation, "");
}

TEST(Seeds, RankThatHadBadSectorsKeepsNoOldFilesAtRest) {
  EXPECT_EQ(simulate(3'500'040'964, false).violation, "");
}

}  // namespace
}  // namespace quorra::simulated
