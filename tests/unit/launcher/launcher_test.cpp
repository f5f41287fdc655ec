#include "launcher/launcher.h"

#include <gmock/gmock.h>
#include <spdlog/spdlog.h>

#include "unit/launcher/model_study.h"

namespace quorra::launcher {
namespace {

using ::testing::HasSubstr;
using Outcome = Ending::Outcome;

const bool kQuiet = (spdlog::set_level(spdlog::level::off), true);

Outcome outcome_of(ModelStudy& study) { return study.run_for().value().outcome; }

TEST(Launcher, StartsEachRunOnceInTheSeededOrderWithinTheConcurrency) {
  ModelStudy study({100, 7, 5});
  study.config.seed = 3;
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  std::vector<RunId> order;
  for (JobId id : study.started) order.push_back(id.run);
  EXPECT_EQ(order, study::launch_order(3, 100));
  EXPECT_EQ(study.most_jobs, 7);
}

TEST(Launcher, APausedStudyIsTidiedOnceNoRunAndNoOtherLauncherIsLeft) {
  ModelStudy study({100, 7, 5});
  study.run_for(1s);
  study.submit(protocol::Amend{.paused = true});
  study.run_for(5s);
  EXPECT_EQ(study.tidyings, 0);
  study.launcher().hear(PeerNews{.present = 1});
  study.run_for(1min);
  ASSERT_EQ(study.jobs(), 0);
  EXPECT_EQ(study.tidyings, 0);
  study.launcher().hear(PeerNews{});
  study.run_for(1min);
  EXPECT_EQ(study.tidyings, 1);
}

TEST(Launcher, RunsThatNeverSucceedUseUpTheirAttemptsAndTheStudyStillEnds) {
  ModelStudy study({30, 4, 3});
  study.fate = [](JobId id) { return Fate{id.run % 10 == 0 ? Fate::kCrashes : Fate::kFinishes}; };
  EXPECT_EQ(outcome_of(study), Outcome::kSomeFailed);
  EXPECT_EQ(study.committed(), 27);
  ASSERT_EQ(study.ledger.attempts_at(10).size(), 3);
  EXPECT_EQ(study.ledger.attempts_at(10)[2].reason,
            "the solver exited with code 1 without finishing its run.\nits last words");
}

TEST(Launcher, AJobThatAsksToBeContinuedCostsNoAttemptUnlessItGotNoFurther) {
  for (const uint64_t code : {1, 75}) {
    ModelStudy study({3, 3, 1});
    study.config.runs.continue_codes = {code};
    study.fate = [](JobId id) {
      return Fate{id.run > 0 && id.attempt < 15 ? Fate::kCrashes : Fate::kFinishes};
    };
    study.gets_further = [](JobId id) { return id.run == 1 || id.attempt < 3; };
    EXPECT_EQ(outcome_of(study), Outcome::kSomeFailed);
    EXPECT_EQ(study.committed(), code == 1 ? 2 : 1);
    EXPECT_EQ(study.ledger.attempts_at(2).size(), code == 1 ? 3 : 1);
  }
}

TEST(Launcher, KeepsToTheWindowThroughRetriesRestartsAnExtensionAndMoreConcurrency) {
  ModelStudy study({60, 4, 3});
  study.config.window = 6;
  study.fate = [](JobId id) {
    const bool crashes = id.run % 20 == 0 || (id.run % 3 == 0 && id.attempt == 1);
    return Fate{crashes ? Fate::kCrashes : Fate::kFinishes};
  };
  study.restart_launcher();
  size_t most = 0;
  for (int tick = 0; !study.run_for(100ms); ++tick) {
    if (tick == 100) study.submit(protocol::Amend{.run_count = 120, .concurrency = 50});
    if (tick % 170 == 169) study.stop();
    if (tick % 170 == 169) study.restart_launcher();
    size_t outstanding = 0;
    for (RunId run = 0; run < study.ledger.settings().run_count; ++run) {
      const protocol::RunState state = study.ledger.state_of(run);
      outstanding +=
          state == protocol::RunState::kRunning ||
          (state == protocol::RunState::kWaiting && !study.ledger.attempts_at(run).empty());
    }
    most = std::max(most, outstanding);
  }
  EXPECT_EQ(most, 6);
  EXPECT_EQ(study.committed(), 114);  // so runs that failed for good gave up their places
}

TEST(Launcher, ACancelledRunIsEndedAndNeverStartedAgainUntilItIsRetried) {
  ModelStudy study({20, 2, 5});
  study.run_for(2s);
  const RunId running = *study.ledger.running().begin();
  const RunId waiting = study::launch_order(0, 20).back();
  study.submit(protocol::Cancel{running});
  study.submit(protocol::Cancel{waiting});
  study.submit(protocol::ResetFailures{running, 1});  // as when its scheduler calls it blameless
  EXPECT_EQ(outcome_of(study), Outcome::kSomeFailed);
  EXPECT_EQ(study.committed(), 18);
  EXPECT_EQ(study.started.size(), 19);

  study.submit(protocol::ResetFailures{running});
  study.submit(protocol::ResetFailures{waiting});
  study.restart_launcher();
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
}

TEST(Launcher, ARestartedLauncherAdoptsItsJobs) {
  ModelStudy study({40, 8, 1});
  while (!study.run_for(3700ms)) study.restart_launcher();
  EXPECT_EQ(study.committed(), 40);
  EXPECT_EQ(study.started.size(), 40);
}

TEST(Launcher, AClaimWhoseAnswerWasLostIsStartedAllTheSame) {
  ModelStudy study({2, 2, 1});
  study.loses_next_claim_answer = true;
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  EXPECT_THAT(study.started, ::testing::UnorderedElementsAre(JobId{0, 1}, JobId{1, 1}));
}

TEST(Launcher, AClaimThatTakesEffectAfterItsPlaceWasFilledIsGivenBack) {
  ModelStudy study({4, 2, 1});
  study.run_for(2s);
  study.submit(protocol::Claim{study::launch_order(0, 4).back(), 1, study.config.owner});
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  EXPECT_EQ(study.most_jobs, 2);
  EXPECT_EQ(study.failed_attempts(), 0);
}

TEST(Launcher, AttemptsLostToAStopACrashOrAnOutageDoNotCount) {
  ModelStudy study({8, 4, 1});
  study.run_for(2s);
  study.stop();
  EXPECT_EQ(study.jobs(), 0);
  EXPECT_TRUE(study.ledger.running().empty());

  study.restart_launcher();
  study.run_for(2s);
  study.lose_all_jobs();

  study.restart_launcher();
  study.loses_next_claim_answer = true;
  study.fate = [](JobId) { return Fate{Fate::kCrashes, 5s}; };
  study.run_for(2s);
  study.fate = [](JobId) { return Fate{}; };
  study.down = true;
  study.run_for(10min);
  study.down = false;
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  EXPECT_EQ(study.failed_attempts(), 0);
}

TEST(Launcher, APreemptedAttemptDoesNotCountEvenIfTheServersNoticedFirst) {
  ModelStudy study({2, 2, 1});
  study.run_for(1s);
  study.submit(protocol::Fence{0, 1, "it fell silent"});
  study.run_for(1s);
  study.preempt({0, 1});
  study.preempt({1, 1});
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  EXPECT_EQ(study.failed_attempts(), 0);
}

TEST(Launcher, ARunThatKillsEveryNodeIsGivenUpButOneThatIsUnluckyIsNot) {
  ModelStudy study({3, 3, 1});
  study.fate = [](JobId id) {
    const bool dies = id.run == 0 || (id.run == 1 && id.attempt <= 10);
    return Fate{dies ? Fate::kKillsItsNode : Fate::kFinishes};
  };
  EXPECT_TRUE(study.run_for(1h));
  EXPECT_EQ(study.committed(), 2);
}

TEST(Launcher, LostNodesAreRememberedByLaterLaunchersUntilTheRunIsRetried) {
  ModelStudy study({2, 2, 1});
  study.fate = [](JobId id) { return Fate{id.run == 0 ? Fate::kKillsItsNode : Fate::kFinishes}; };
  for (int life = 0; life < 20 && !study.run_for(25s); ++life) study.restart_launcher();
  EXPECT_EQ(study.ledger.state_of(0), protocol::RunState::kFailed);
  EXPECT_EQ(study.ledger.attempts_at(0).size(), 11);
  EXPECT_THAT(study.ledger.attempts_at(0).back().reason, HasSubstr("taken to be the cause"));

  study.submit(protocol::ResetFailures{0});
  study.fate = [](JobId id) {
    return Fate{id.attempt < 22 ? Fate::kKillsItsNode : Fate::kFinishes};
  };
  study.restart_launcher();
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
}

TEST(Launcher, ARunThatKillsItsLauncherIsGivenUpAndTheRunsThatDieWithItAreNot) {
  for (const bool politely : {false, true}) {
    ModelStudy study({6, 4, 1});
    int lives = 0;
    for (; lives < 200 && !study.run_for(2s); ++lives) {
      if (!study.has_job_of(2)) continue;
      politely ? void(study.launcher().stop(true)) : study.lose_all_jobs();
      study.restart_launcher();
    }
    EXPECT_LT(lives, 200);
    EXPECT_EQ(study.ledger.state_of(2), protocol::RunState::kFailed);
    EXPECT_EQ(study.committed(), 5);
  }
}

TEST(Launcher, ANodeIsDoubtedIfValuesFromItDoNotReachTheServers) {
  ModelStudy study({1, 1, 1});
  study.run_for(1s);
  study.submit(protocol::Fence{.run = 0, .attempt = 1, .counts = false, .doubtful = true});
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  EXPECT_THAT(study.nodes_doubted_for, ::testing::ElementsAre(JobId{0, 1}));
}

TEST(Launcher, NoNumberOfStopsOrPreemptionsCountsAgainstARun) {
  ModelStudy study({1, 1, 1});
  for (int round = 0; round < 30; ++round) {
    study.run_for(2s);
    study.preempt(study.started.back());
    study.run_for(2s);
    study.stop();
    study.restart_launcher();
  }
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
}

TEST(Launcher, HungSolversAreEndedBeforeAttachingAndAfterFinishing) {
  ModelStudy study({3, 2, 2});
  study.fate = [](JobId id) {
    return Fate{id.attempt == 1 ? Fate::kHangsBeforeAttaching : Fate::kHangsAfterFinishing};
  };
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  EXPECT_THAT(study.ledger.attempts_at(0)[0].reason, HasSubstr("did not attach"));
}

TEST(Launcher, OutagesNeitherUseUpNorRenewASolversTimeToAttach) {
  ModelStudy study({1, 1, 2});
  study.config.runs.step_timeout = 60s;
  study.fate = [](JobId) { return Fate{Fate::kHangsBeforeAttaching}; };
  const auto serve_and_fail = [&] {
    study.down = false;
    study.run_for(25s);
    study.down = true;
    study.run_for(10min);
  };
  serve_and_fail();
  serve_and_fail();
  EXPECT_TRUE(study.ledger.attempts_at(0)[0].open());
  serve_and_fail();
  EXPECT_THAT(study.ledger.attempts_at(0)[0].reason, HasSubstr("did not attach"));
}

TEST(Launcher, FollowsPausesConcurrencyExtensionsAndRetries) {
  ModelStudy study({20, 2, 1, true});
  study.fate = [](JobId id) { return Fate{id == JobId{5, 1} ? Fate::kCrashes : Fate::kFinishes}; };
  EXPECT_FALSE(study.run_for(1min));
  EXPECT_TRUE(study.started.empty());
  study.submit(protocol::Settings{200, 9, 1});
  while (study.ledger.state_of(5) != protocol::RunState::kFailed)
    ASSERT_FALSE(study.run_for(100ms));
  study.submit(protocol::ResetFailures{5});
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  EXPECT_EQ(study.committed(), 200);
  EXPECT_EQ(study.most_jobs, 9);
}

TEST(Launcher, LeavesAnotherLaunchersAttemptsAloneButWaitsForThem) {
  ModelStudy study({5, 2, 1});
  study.submit(protocol::Claim{3, 1, "the lab's own"});
  EXPECT_FALSE(study.run_for(study.config.runs.step_timeout / 1ms * 1ms));
  study.submit(protocol::Admit{3, 77, 1});
  EXPECT_FALSE(study.run_for(5h));
  EXPECT_EQ(study.committed(), 4);
  EXPECT_EQ(study.most_jobs, 1);
}

TEST(Launcher, NamesAndThenTakesOverAClaimWhoseSolverNeverAttaches) {
  ModelStudy study({5, 2, 1});
  study.submit(protocol::Claim{3, 1, "the lab's own"});
  EXPECT_FALSE(study.run_for(10min));
  EXPECT_THAT(study.launcher().wait_reason(), ::testing::HasSubstr("the lab's own"));
  EXPECT_TRUE(study.run_for(2h));
  EXPECT_EQ(study.committed(), 5);
  EXPECT_EQ(study.failed_attempts(), 0);
}

TEST(Launcher, LeavesAQueuedJobsClaimAloneWhileItsOwnerRenewsIt) {
  ModelStudy study({5, 2, 1});
  study.submit(protocol::Claim{3, 1, "the lab's own"});
  study.renewed_s_ago[3] = 60;
  EXPECT_FALSE(study.run_for(5h));
  EXPECT_TRUE(study.ledger.attempts_at(3)[0].open());
  study.renewed_s_ago[3] = 2 * 3600;  // from a leader that was not the last to hear
  EXPECT_FALSE(study.run_for(58min));
  EXPECT_TRUE(study.run_for(2min));
}

TEST(Launcher, LeavesARenewedClaimAloneThoughANewLeaderHasNotHeardFromItsOwner) {
  ModelStudy study({5, 2, 1});
  study.submit(protocol::Claim{3, 1, "the lab's own"});
  study.renewed_s_ago[3] = 60;
  EXPECT_FALSE(study.run_for(5h));
  study.renewed_s_ago.clear();
  EXPECT_FALSE(study.run_for(10min));
  EXPECT_TRUE(study.run_for(2h));
}

TEST(Launcher, TakesOverLapsedClaimsThatHoldEveryPlace) {
  ModelStudy study({5, 2, 1});
  for (const RunId run : {1, 3}) study.submit(protocol::Claim{run, 1, "the lab's own"});
  EXPECT_TRUE(study.run_for(2h));
  EXPECT_EQ(study.committed(), 5);
}

TEST(Launcher, BacksOffWhileStartsAreRefusedAndStopsIfThatWillLast) {
  ModelStudy study({50, 10, 1});
  study.refusal = StartRefused("too many jobs", false);
  EXPECT_FALSE(study.run_for(10min));
  EXPECT_LE(study.refused, 12);
  study.refusal = StartRefused("no such solver", true);
  EXPECT_THAT(study.run_for().value().message, HasSubstr("no such solver"));
  study.refusal.reset();
  study.restart_launcher();
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
}

TEST(Launcher, AttemptsThatDoNotStartKeepNoCopiesOfTheirInputs) {
  for (const auto refusal : {&ModelStudy::refusal, &ModelStudy::refusal_to_prepare}) {
    ModelStudy study({50, 10, 1});
    study.*refusal = StartRefused("not now", false);
    EXPECT_FALSE(study.run_for(10min));
    EXPECT_GT(study.ledger.attempts_ended(), 1);
    EXPECT_THAT(study.with_files, ::testing::IsEmpty());
    (study.*refusal).reset();
    EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  }
}

// Of a study of 4 at once, whose servers acknowledge nothing.
size_t jobs_without_acknowledgments(uint32_t memory, uint32_t window = 0, bool overlap = true) {
  ModelStudy study({100, 4, 5});
  study.memory_for_waiting = memory;
  study.config.window = window;
  study.config.runs.overlap = overlap;
  study.capacity = 0;
  study.run_for(100s);
  study.capacity = 1e6;
  const size_t jobs = study.jobs();
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  return jobs;
}

TEST(Overlap, RunsWaitBesideTheNextWithinMemoryTheWindowAndTheConcurrency) {
  EXPECT_EQ(jobs_without_acknowledgments(3), 4 + 3);
  EXPECT_EQ(jobs_without_acknowledgments(100), 4 + 4);
  EXPECT_EQ(jobs_without_acknowledgments(100, 5), 5);
  EXPECT_EQ(jobs_without_acknowledgments(100, 0, false), 4);
}

TEST(Overlap, AQueuedJobIsReplacedAtItsAcknowledgmentThoughItHasNotEnded) {
  ModelStudy study({100, 4, 5});
  study.queued_jobs = true;
  study.fate = [](JobId) { return Fate{Fate::kHangsAfterFinishing}; };
  study.run_for(11s);
  EXPECT_EQ(study.started.size(), 8);
}

TEST(CoreTime, IsSharedOutAmongComputingCallsLostAttemptsAndIdleness) {
  ModelStudy study({2, 2, 5});
  study.memory_for_waiting = 2;
  study.fate = [](JobId id) {
    return Fate{id == JobId{0, 1} ? Fate::kCrashes : Fate::kFinishes, 1000s};
  };
  const std::string text = study.run_for().value().core_time;
  for (const char* part : {"45.0% of their time computing", "attach and send (5.0%)",
                           "lost attempts (25.0%)", "idle (25.0%)"}) {
    EXPECT_THAT(text, HasSubstr(part));
  }
}

TEST(StoppingEarly, ASolverThatAlwaysFailsCostsFewJobsAndNoRun) {
  ModelStudy study({4000, 300, 5});
  study.fate = [](JobId) { return Fate{Fate::kCrashes}; };
  const Ending ending = study.run_for().value();
  EXPECT_EQ(ending.outcome, Outcome::kBroken);
  EXPECT_THAT(ending.message, HasSubstr("its last words"));
  EXPECT_LE(study.started.size(), 300 + 10 * 4);
  study.fate = [](JobId) { return Fate{}; };
  study.restart_launcher();
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
}

TEST(StoppingEarly, ASolverThatBreaksHalfwayIsNoticed) {
  ModelStudy study({4000, 20, 5});
  study.run_for(10min);
  const size_t before = study.started.size();
  study.fate = [](JobId) { return Fate{Fate::kCrashes, 1s}; };
  EXPECT_EQ(outcome_of(study), Outcome::kBroken);
  EXPECT_LT(study.started.size() - before, 100);
}

TEST(StoppingEarly, NotWhenSomeRunsFailWhetherSoonerOrLaterThanTheRestSucceed) {
  for (auto time_to_fail : {1s, 300s}) {
    for (uint64_t seed = 0; seed < 5; ++seed) {
      ModelStudy study({300, 60, 2});
      study.config.seed = seed;
      study.fate = [=](JobId id) {
        return id.run % 2 ? Fate{Fate::kCrashes, time_to_fail} : Fate{};
      };
      EXPECT_EQ(outcome_of(study), Outcome::kSomeFailed);
      EXPECT_EQ(study.committed(), 150);
    }
  }
}

TEST(StoppingEarly, NotWhenOnlyTheLastAttemptAtEachRunSucceeds) {
  ModelStudy study({600, 100, 3});
  study.fate = [](JobId id) { return Fate{id.attempt < 3 ? Fate::kCrashes : Fate::kFinishes}; };
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  EXPECT_LT(study.seconds(), 1.3 * 6 * 3 * 10);
}

double longest_wait(double expected_capacity) {
  ModelStudy study({900, 300, 1});
  study.capacity = 4;
  study.config.expected_capacity = expected_capacity;
  study.fate = [](JobId) { return Fate{.after = 300s}; };
  EXPECT_EQ(outcome_of(study), Outcome::kComplete);
  return std::ranges::max(study.acknowledgment_waits);
}

TEST(Pacing, RunsOfEqualLengthDoNotFinishInAWave) {
  EXPECT_GT(longest_wait(1e6), 70);
  EXPECT_LT(longest_wait(2), 3);
}

TEST(Pacing, OneQuickCommitDoesNotStartAWave) {
  EXPECT_LE(Pacer(2.5).allowance(LauncherClock::now(), 15), 10);
}

TEST(Pacing, ASmallStudyIsNotSlowedByItsLowMeasuredRate) {
  study::Layout layout = {.places = {{.cells = 10'000}}, .fields = {{.steps = 10}}};
  layout.cut_into_shards(2);
  EXPECT_GT(Pacer(expected_commit_capacity(layout, 0)).allowance(LauncherClock::now(), 5), 1000);
  EXPECT_DOUBLE_EQ(4 * expected_commit_capacity(layout, 1), expected_commit_capacity(layout, 0));
}

}  // namespace
}  // namespace quorra::launcher
