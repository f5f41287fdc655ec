#include <gmock/gmock.h>

#include <fstream>
#include <list>
#include <random>

#include "launcher/node_pool.h"
#include "launcher/node_record.h"
#include "study/sampling/design.h"
#include "unit/launcher/model_study.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

using testing::ElementsAre;
using testing::Pair;

TEST(Allocation, ReadsEachBatchSystemsListOfNodes) {
  EXPECT_THAT(read_node_file("a\nb\na\n\n"), ElementsAre(NodeCores{"a", 2}, NodeCores{"b", 1}));
  EXPECT_THAT(read_node_file("a.lab 8 all.q@a.lab UNDEFINED\n# spare\nb slots=4\na.lab 2 x.q\n"),
              ElementsAre(NodeCores{"a.lab", 10}, NodeCores{"b", 4}));
  EXPECT_THAT(read_slurm_counts("72(x2),36"), ElementsAre(72, 72, 36));
}

TEST(Allocation, TheElementsOfAnArrayJobHaveNamesOfTheirOwn) {
  const ScratchDirectory scratch;
  std::ofstream(scratch.path / "hosts") << "a\n";
  for (const auto& [index, name] : {std::pair("0", "LSF-501"), std::pair("2", "LSF-501.2")}) {
    const Environment job = {{"LSB_DJOB_HOSTFILE", scratch.path / "hosts"},
                             {"LSB_JOBID", "501"},
                             {"LSB_JOBINDEX", index},
                             {kEndVariable, "2000000000"}};
    for (const auto& [variable, value] : job) ::setenv(variable.c_str(), value.c_str(), 1);
    EXPECT_EQ(present_allocation().name, name);
    for (const auto& [variable, value] : job) ::unsetenv(variable.c_str());
  }
}

TEST(Allocation, ReadsDurations) {
  EXPECT_EQ(read_duration("2-03:04:05"), 51h + 4min + 5s);
  EXPECT_EQ(read_duration("100:00:00"), 100h);
  EXPECT_EQ(read_duration("8:59"), 8min + 59s);
  EXPECT_EQ(read_duration("3600"), 1h);
  for (const char* text : {"UNLIMITED", "", ":00"}) EXPECT_EQ(read_duration(text), std::nullopt);
}

TEST(NodePool, ARunSpansNodesOnlyWhenNoneHasRoomForIt) {
  NodePool pool({{"a", 12}, {"b", 8}, {"c", 5}}, 4, 2);
  EXPECT_EQ(pool.slots({}), 3);
  EXPECT_EQ(pool.slots({"a"}), 1);
  std::vector<NodePool::Placement> runs;
  while (pool.room({}) > 0) pool.take(runs.emplace_back(pool.choose({})));
  EXPECT_THAT(runs, ElementsAre(ElementsAre(Pair("b", 4)), ElementsAre(Pair("a", 4)),
                                ElementsAre(Pair("a", 2), Pair("c", 2))));
  pool.give_back(runs[1]);
  EXPECT_EQ(pool.choose({}), runs[1]);
}

bool one_of_three_is_left(const NodeRecord::Names& without) { return without.size() < 3; }

TEST(NodeRecord, RunsThatFailOnOneNodeAloneAreExcusedAndItRests) {
  NodeRecord record;
  const LauncherClock::time_point now{1h};
  EXPECT_EQ(record.failed({0, 1}, {"a"}, now, one_of_three_is_left).size(), 0);
  EXPECT_EQ(record.failed({1, 1}, {"a"}, now, one_of_three_is_left).size(), 0);
  EXPECT_EQ(record.to_avoid(0, now, one_of_three_is_left), NodeRecord::Names{"a"});
  EXPECT_EQ(record.failed({2, 1}, {"a"}, now, one_of_three_is_left).size(), 3);
  EXPECT_EQ(record.to_avoid(9, now, one_of_three_is_left), NodeRecord::Names{"a"});
  EXPECT_EQ(record.to_avoid(9, now + 1h, one_of_three_is_left).size(), 0);
}

TEST(NodeRecord, RunsThatFailEverywhereAreNotExcusedAndAlwaysHaveANode) {
  NodeRecord record;
  const LauncherClock::time_point now{1h};
  for (RunId run = 0; run < 9; ++run) {
    for (uint32_t attempt = 1; attempt <= 5; ++attempt) {
      const std::string node(1, "abc"[(attempt - 1) % 3]);
      EXPECT_EQ(record.failed({run, attempt}, {node}, now, one_of_three_is_left).size(), 0);
      EXPECT_LT(record.to_avoid(run, now, one_of_three_is_left).size(), 3);
    }
  }
}

TEST(Packing, NoRunStartsThatThoseBeforeItShowWouldOutlastTheAllocation) {
  ModelStudy study({100, 4, 1});
  study.allocation = 4;
  study.config.end = study.now() + 250s;
  study.fate = [](JobId) { return Fate{.after = 100s}; };
  EXPECT_EQ(study.run_for().value().outcome, Ending::Outcome::kOutOfTime);
  EXPECT_EQ(study.started.size(), 8);
  EXPECT_EQ(study.committed(), 8);
}

TEST(Packing, ANewAllocationGoesByTheOthersRunsAndByTheServersEnd) {
  ModelStudy first({100, 4, 1});
  ModelStudy further(first, "A", 4);
  further.restart_launcher();
  further.launcher().hear({.servers_end = further.now() + 90s, .run_length = 100s});
  EXPECT_EQ(further.run_for(10s), std::nullopt);
  EXPECT_TRUE(further.started.empty());
  EXPECT_THAT(further.launcher().wait_reason(), testing::HasSubstr("the servers' allocation"));
}

// Allocations of any size come, and are killed with their jobs. No run has an attempt to spare, so
// each such run is taken for failed until the first launcher has excused it.
TEST(Packing, AllocationsThatComeAndGoKeepToTheWindowAndCountEveryRunOnce) {
  constexpr uint32_t kRuns = 300, kWindow = 12;
  for (const int seed : {1, 2, 3}) {
    std::mt19937 random(seed);
    ModelStudy first({kRuns, 40, 1});
    first.config.window = kWindow;
    first.allocation = 2;
    first.fate = [&](JobId) { return Fate{.after = 2s + random() % 20 * 1s}; };
    first.restart_launcher();
    std::list<ModelStudy> further;
    std::map<std::string, std::set<JobId>> departed, unnoticed;
    uint32_t most_outstanding = 0, kills = 0;
    for (int tick = 0; !first.run_for(100ms); ++tick) {
      ASSERT_LT(tick, 100'000);
      if (further.size() < 4 && first.committed() < kRuns && random() % 50 == 0) {
        further.emplace_back(first, std::to_string(tick), 1 + random() % 9).restart_launcher();
      }
      further.remove_if([&](ModelStudy& one) {
        one.launcher().hear(PeerNews{.present = further.size()});
        if (one.run_for(100ms)) return true;
        if (random() % 600 != 0) return false;
        ++kills;
        for (const JobId id : unnoticed[one.config.owner] = one.launcher().post().jobs) {
          first.submit(protocol::Fence{id.run, id.attempt, "it fell silent", true});
        }
        return true;
      });
      if (tick % 300 == 0) departed.merge(unnoticed);
      first.launcher().hear({.present = further.size() + unnoticed.size(), .departed = departed});
      uint32_t launched = 0;
      for (RunId run = 0; run < kRuns; ++run) launched += !first.ledger.attempts_at(run).empty();
      most_outstanding = std::max<uint32_t>(most_outstanding, launched - first.committed());
    }
    EXPECT_GT(kills, 5);
    EXPECT_EQ(most_outstanding, kWindow);
    EXPECT_EQ(first.committed(), kRuns);
    EXPECT_EQ(first.failed_attempts(), 0);
  }
}

TEST(Packing, AllocationsTogetherKeepToTheConcurrency) {
  ModelStudy first({100, 6, 1});
  first.allocation = 4;
  ModelStudy further(first, "A", 4);
  first.run_for(1s);
  further.restart_launcher();
  further.launcher().hear(PeerNews{.present = 1, .slots = 4});
  further.run_for(1s);
  EXPECT_EQ(first.jobs(), 4);
  EXPECT_EQ(further.jobs(), 2);
}

// Launchers that see the same queue claim the same run. They differ once one of them sees a retry.
TEST(Packing, TwoLaunchersDoNotBothTakeTheLastPlace) {
  for (const bool answer_is_lost : {false, true}) {
    ModelStudy first({8, 1, 1});
    first.allocation = 1;
    ModelStudy further(first, "A", 1);
    first.loses_next_claim_answer = answer_is_lost;
    first.before_next_claim = [&] {
      const RunId last = study::launch_order(0, 8).back();
      first.submit(protocol::Claim{last, 1, "another"});
      first.submit(protocol::Fence{last, 1, "its allocation ended", false});
      further.run_for(100ms);
    };
    first.run_for(2s);
    EXPECT_EQ(further.jobs(), 1);
    EXPECT_EQ(first.jobs(), 0);

    while (!first.run_for(100ms)) {
      further.run_for(100ms);
      ASSERT_LE(first.ledger.running().size(), 1);
    }
    EXPECT_EQ(first.committed(), 8);
    EXPECT_EQ(first.failed_attempts(), 0);
  }
}

TEST(Peers, ALauncherGivesUpItsPredecessorsAttemptsButNeverItsSuccessors) {
  ModelStudy study({100, 4, 1});
  study.config.owner = "quorra launcher #2";
  study.submit(protocol::Claim{0, 1, "quorra launcher"});
  study.submit(protocol::Claim{1, 1, "quorra launcher #1"});
  study.submit(protocol::Claim{2, 1, "quorra launcher #3"});
  study.submit(protocol::Claim{3, 1, "quorra launcher in A"});
  study.run_for(200ms);
  EXPECT_FALSE(study.has_job_of(2));
  study.stop();
  for (const RunId run : {0, 1, 2, 3})
    EXPECT_EQ(study.ledger.state_of(run) == protocol::RunState::kRunning, run >= 2) << run;
}

TEST(Packing, AttemptsBeyondTheirAllocationsSlotsHaveGivenWay) {
  ModelStudy first({100, 4, 1});
  first.allocation = 2;
  for (const RunId run : {0, 1, 2, 3})
    first.submit(protocol::Claim{run, 1, "quorra launcher in A"});
  first.restart_launcher();
  first.launcher().hear(PeerNews{.present = 1, .most_slots = {{"quorra launcher in A", 2}}});
  first.run_for(1s);
  EXPECT_EQ(first.jobs(), 2);
}

TEST(Packing, WithoutOverlapAnotherAllocationsRunKeepsItsPlaceUntilItsProcessHasGone) {
  ModelStudy first({4, 1, 1});
  first.allocation = 1;
  first.config.runs.overlap = false;
  first.config.runs.exit_timeout = 20s;
  first.fate = [](JobId) { return Fate{Fate::kHangsAfterFinishing, 5s}; };
  ModelStudy a(first, "A", 1), b(first, "B", 1);
  const ScratchDirectory scratch;
  std::vector<std::pair<ModelStudy*, Peers>> launchers = {{&a, {scratch.path, "A", 30s}},
                                                          {&b, {scratch.path, "B", 30s}},
                                                          {&first, {scratch.path, "", 30s}}};
  for (auto& [one, peers] : launchers) one->restart_launcher();
  while (first.committed() < 4) {
    for (auto& [one, peers] : launchers) {
      Launcher& launcher = one->launcher();
      if (auto news = peers.read(one->now(), launcher.needs_all_jobs())) launcher.hear(*news);
      one->run_for(100ms);
      if (peers.is_due(launcher.post(), one->now())) peers.post(launcher.post(), one->now());
    }
    ASSERT_LE(first.jobs() + a.jobs() + b.jobs(), 1);
    ASSERT_LT(first.seconds(), 120);
  }
}

TEST(Packing, TheJobsOfAnAllocationThatHasFallenSilentHoldNoPlaces) {
  const ScratchDirectory scratch;
  Peers first(scratch.path, "", 30s), dead(scratch.path, "A", 30s), alive(scratch.path, "B", 30s);
  const Peers::TimePoint start{1h};
  dead.post({.slots = 1, .jobs = {JobId{0, 1}}}, start);
  for (const auto silence : {0s, 29s, 31s, 40s}) {
    for (Peers* peers : {&first, &alive}) {
      peers->post({}, start + silence);
      const PeerNews news = peers->read(start + silence, true).value();
      EXPECT_EQ(news.jobs.contains(dead.owner()), silence < 30s) << peers->owner();
    }
  }
}

TEST(Peers, NoNewAllocationGoesByTheRunsOfOneThatHasEnded) {
  const ScratchDirectory scratch;
  Peers first(scratch.path, "", 30s), suspended(scratch.path, "A", 30s);
  Peers::TimePoint now{1h};
  const auto length_after = [&](const Post& post) {
    suspended.post(post, now += 10s);
    first.read(now);
    first.post({}, now);
    return Peers(scratch.path, "B", 30s).read(now).value().run_length;
  };
  length_after({});
  EXPECT_EQ(length_after({.run_length_s = 100}), 100s);
  EXPECT_EQ(Peers(scratch.path, "", 30s).read(now).value().run_length, 0s);
  EXPECT_EQ(length_after({.left = true, .run_length_s = 100}), 0s);
}

TEST(Packing, AnAttemptThatGotFurtherIsExcusedHoweverOftenItsAllocationIsCancelled) {
  ModelStudy study({1, 1, 1});
  study.config.runs.continue_codes = {75};
  for (int job = 0; job < 15; ++job) {
    study.restart_launcher();
    study.run_for(5s);
    study.lose_all_jobs();
  }
  EXPECT_EQ(study.started.size(), 15);
  EXPECT_EQ(study.failed_attempts(), 0);
}

TEST(Packing, ARunGoesOnOnlyWhenAnotherAllocationsJobHasLeftItsDirectory) {
  ModelStudy study({1, 1, 1});
  study.config.runs.continue_codes = {75};
  study.run_for(2s);
  study.launcher().hear({.present = 1, .jobs = {{"another", {JobId{0, 1}}}}});
  study.end_job({0, 1}, 75 << 8);
  study.run_for(20s);
  EXPECT_EQ(study.started.size(), 1);
  study.launcher().hear({.present = 1, .jobs = {{"another", {}}}});
  study.run_for(2s);
  EXPECT_EQ(study.started.size(), 2);
}

TEST(Packing, AStopExcusesASolverThatHeardTheSameSignalFirst) {
  ModelStudy study({1, 1, 1});
  study.run_for(2s);
  study.submit(protocol::Fence{0, 1, "the solver gave it up: SystemExit: 143"});
  study.stop();
  EXPECT_EQ(study.failed_attempts(), 0);
}

TEST(Packing, AStopExcusesASolverThatHasEndedBeforeTheSignalReachesItsLauncher) {
  for (const auto& [wait_status, lead] :
       {std::pair(1 << 8, 400ms), std::pair(143 << 8, 4000ms), std::pair(15, 4000ms)}) {
    ModelStudy study({1, 1, 1});
    study.run_for(2s);
    study.submit(protocol::Fence{0, 1, "the solver gave it up"});
    study.end_job({0, 1}, wait_status);
    EXPECT_FALSE(study.run_for(lead));
    study.stop();
    EXPECT_EQ(study.failed_attempts(), 0);
  }
}

TEST(Packing, ASuspensionUsesUpNoTimeToAttach) {
  ModelStudy study({1, 1, 1});
  study.config.runs.step_timeout = 60s;
  study.fate = [](JobId) { return Fate{Fate::kHangsBeforeAttaching}; };
  study.run_for(30s);
  study.suspend_for(1h);
  study.run_for(25s);
  EXPECT_EQ(study.ledger.attempts_ended(), 0);
}

TEST(Packing, ABrokenSolversRunsGetTheirAttemptsBackWhicheverLauncherStartedThem) {
  ModelStudy study({100, 2, 1});
  study.fate = [](JobId) { return Fate{Fate::kCrashes}; };
  while (study.failed_attempts() < 4) study.run_for(1s);
  study.stop();
  study.restart_launcher();
  EXPECT_EQ(study.run_for().value().outcome, Ending::Outcome::kBroken);
  EXPECT_EQ(study.failed_attempts(), 0);
}

TEST(Packing, ALauncherCountsTheRunsOfAnAllocationThatItHasNotHeardOf) {
  ModelStudy first({100, 3, 1});
  first.allocation = 2;
  ModelStudy further(first, "A", 2);
  further.run_for(1s);
  first.run_for(1s);
  EXPECT_EQ(further.jobs(), 2);
  EXPECT_EQ(first.jobs(), 1);
}

}  // namespace
}  // namespace quorra::launcher
