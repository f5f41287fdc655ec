#include "protocol/ledger/ledger.h"

#include <gmock/gmock.h>

namespace quorra::protocol {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;
using State = Attempt::State;

class LedgerTest : public testing::Test {
 protected:
  LedgerTest() { append({Settings{.run_count = 10, .max_attempts = 2}}); }
  void append(std::vector<Operation> operations, Term term = 1) {
    ledger.append({term, std::move(operations)});
  }
  const LedgerState& state() const { return ledger.appended(); }
  std::vector<RunId> manifest() const {
    const auto runs = state().manifest(state().epoch());
    return {runs.begin(), runs.end()};
  }

  Ledger ledger{2};
};

TEST_F(LedgerTest, AnAttemptMustMatchTheMeshOfThoseThatAreLiveOrCommitted) {
  const auto admit = [](RunId run, Token token, double sum) {
    return Admit{.run = run, .token = token, .mesh = study::MeshFingerprint{{{{sum}, 0.1}}}};
  };
  append({admit(0, 100, 5), admit(1, 101, 5.05), Fence{0, 1}, admit(2, 102, 9)});
  EXPECT_THAT(state().find(102)->reason, HasSubstr("its mesh is not that of run 1"));
  append({Fence{1, 1}, admit(2, 103, 9), Commit{1, 7, {103}}, admit(0, 104, 5), Admit{3, 105},
          Commit{2, 8, {104}}, Commit{2, 9, {105}}});
  EXPECT_THAT(manifest(), ElementsAre(2, 3));
}

TEST_F(LedgerTest, AtMostOneAttemptAtARunEntersTheManifest) {
  append({Admit{3, 100}, Admit{3, 101}, Commit{1, 7, {100}}, Admit{3, 102}, Commit{2, 9, {101}},
          Commit{2, 9, {100}}});
  EXPECT_THAT(manifest(), ElementsAre(3));
  EXPECT_THAT(state().find(101)->reason, HasSubstr("still running"));
  EXPECT_THAT(state().find(102)->reason, HasSubstr("already in the manifest"));
}

TEST_F(LedgerTest, AFencedAttemptTakesItsWholeProposalWithIt) {
  append({Admit{1, 100}, Admit{2, 101}, Fence{2, 1, "died"}, Commit{1, 7, {100, 101}}});
  EXPECT_THAT(manifest(), IsEmpty());
  EXPECT_EQ(state().find(100)->state, State::kLive);
}

TEST_F(LedgerTest, AUsersOrderKeepsItsHistoryFromBeingDroppedAsARunDoes) {
  for (const Operation& order :
       std::vector<Operation>{Cancel{1}, Amend{.paused = true}, ResetFailures{1}}) {
    append({order});
    const Head ordered = ledger.head();
    append({ResetFailures{2, 1}});  // a launcher's
    EXPECT_EQ(ledger.history().last_commit, ordered);
  }
  ledger.publish_through(ledger.head().index);
  Ledger restarted = ledger.empty_like();
  ASSERT_TRUE(restarted.merge(ledger.condensed()));
  EXPECT_GE(restarted.history().last_commit.index, ledger.history().last_commit.index);
}

TEST_F(LedgerTest, AnOutcomeNeverChanges) {
  append({Admit{1, 100}, Commit{1, 7, {100}}, Fence{1, 1, "late"}, Admit{11, 101},
          Settings{.run_count = 20}, Admit{11, 101}});
  EXPECT_EQ(state().find(100)->state, State::kCommitted);
  EXPECT_EQ(state().find(101)->state, State::kFenced);
}

TEST_F(LedgerTest, AZombieCannotTakeItsSuccessorsClaim) {
  append({Claim{1, 1}, Fence{1, 1, "lost"}, Claim{1, 2}, Admit{1, 100, 1}, Admit{1, 101, 2}});
  EXPECT_EQ(state().find(100)->state, State::kFenced);
  EXPECT_EQ(state().find(101)->number, 2);
}

TEST_F(LedgerTest, OnlyTheSolversOwnFailuresUseUpItsAttempts) {
  append({Claim{1, 1}, Fence{1, 1, "crash"}, Claim{1, 2}, Fence{1, 2, "outage", false}});
  EXPECT_EQ(state().state_of(1), RunState::kWaiting);
  append({Claim{1, 3}, Claim{1, 3}, Fence{1, 3, "crash"}, Claim{1, 4}});
  EXPECT_EQ(state().state_of(1), RunState::kFailed);
}

TEST_F(LedgerTest, ACancelledRunAdmitsNoSolverUntilItIsRetried) {
  append({Cancel{1}, Admit{1, 100}, ResetFailures{1}, Admit{1, 101}});
  EXPECT_THAT(state().find(100)->reason, HasSubstr("quorra retry 1"));
  EXPECT_EQ(state().find(101)->state, State::kLive);
}

TEST_F(LedgerTest, ARunThatIsCancelledAfterFailingStaysFailedWhenAttemptsAreAdded) {
  Settings settings = state().settings();
  settings.max_attempts = 1;
  append({settings, Admit{1, 100}, Admit{2, 101}, Fence{1, 1, "died"}, Fence{2, 1, "died"}});
  settings.max_attempts = 5;
  append({Cancel{1}, settings});
  EXPECT_EQ(state().state_of(1), RunState::kFailed);
  EXPECT_EQ(state().state_of(2), RunState::kWaiting);
}

TEST_F(LedgerTest, AStudyFileChangesOnlyTheSettingsThatItHasChanged) {
  append({Amend{.concurrency = 7, .paused = true}, Settings{.run_count = 12, .max_attempts = 3}});
  EXPECT_THAT(state().settings(), testing::FieldsAre(12, 7, 3, true, 0));
  append({Settings{.run_count = 12, .concurrency = 4, .max_attempts = 3}});
  EXPECT_THAT(state().settings(), testing::FieldsAre(12, 4, 3, true, 0));
}

TEST_F(LedgerTest, OfTwoExtensionsAlongDifferentTablesOnlyTheFirstCounts) {
  const Rows ten{10, 1}, twelve{12, 2}, other{14, 3};
  append({FixRows{{}, ten}});
  append({FixRows{ten, twelve}, Amend{.run_count = 12}});
  append({FixRows{ten, other}, Amend{.run_count = 14}, Settings{.run_count = 14}});
  EXPECT_EQ(state().rows(), twelve);
  EXPECT_EQ(state().settings().run_count, 12);
}

TEST_F(LedgerTest, ALaterLeaderReplacesOnlyWhatWasNeverPublished) {
  Ledger rival = ledger;
  append({Admit{1, 100}, Commit{1, 7, {100}}});
  rival.append({2, {Admit{2, 101}, Commit{1, 9, {101}}}});
  Ledger published = ledger;
  published.publish_through(2);

  EXPECT_EQ(ledger.merge(rival.excerpt_after(ledger.head())), 1);
  EXPECT_THAT(manifest(), ElementsAre(2));
  EXPECT_EQ(published.merge(rival.excerpt_after(published.head())), std::nullopt);
  EXPECT_TRUE(published.appended().appended(1, 7));
}

TEST_F(LedgerTest, ARankMayVoteWithoutShardsAndRetiresOnlyOnceDismissed) {
  append({Register{{"a"}}, Register{{"b"}}, Place{0, {"a"}}, Appoint{{"a", "b"}}, Drain{"b"}});
  EXPECT_THAT(ledger.voter_sets().back().voters, ElementsAre("a", "b"));
  EXPECT_FALSE(ledger.appended().retired("b"));
  append({Appoint{}});
  EXPECT_FALSE(ledger.appended().retired("b")) << "a study was left without voters";
  append({Appoint{{"a"}}});
  EXPECT_TRUE(ledger.appended().retired("b"));
}

TEST_F(LedgerTest, AChangeOfReplicasNeedsAQuorumByBothFigures) {
  append({Register{{"a"}}, Register{{"b"}}, AskForReplicas{{2}}, Place{0, {"a", "b"}}});
  append({Define{.runs = 100, .digest = digest_of({}), .terms = {.replicas = {1}}}});
  EXPECT_EQ(state().replicas(), 1);
  EXPECT_EQ(ledger.nominations().back().replicas, 2);
  append({Constitute{{"a", "b"}, 1}});
  ledger.append({.term = 1, .published = ledger.head().index});
  ASSERT_EQ(ledger.voter_sets().size(), 2);
  EXPECT_EQ(ledger.voter_sets()[0].replicas, 2);
  EXPECT_EQ(ledger.voter_sets()[1].replicas, 1);

  append({AskForReplicas{{3}}});
  EXPECT_EQ(state().replicas(), 1) << "a leader's own file outweighed the definition";
}

TEST_F(LedgerTest, TheDefaultIsTwoReplicasWhileASecondRankHasNotRetired) {
  append({Register{{"a"}}, AskForReplicas{{2, true}}, Place{0, {"a"}}});
  EXPECT_EQ(state().replicas(), 1);
  EXPECT_EQ(state().replicas_of_voters(), 1);
  append({Register{{"b"}}});
  EXPECT_EQ(state().replicas(), 2);
  append({Constitute{{"a", "b"}, 2}, Drain{"b"}});
  EXPECT_EQ(state().replicas(), 2);
  append({Constitute{{"a"}, 2}});
  EXPECT_EQ(state().replicas(), 1);
}

TEST_F(LedgerTest, AStoredStudyKeepsTheCopiesThatItHadReachedWhateverItsFirstLeaderAsks) {
  append({Register{{"a"}}, Register{{"b"}}, Register{{"c"}}, Place{0, {"a"}}, Place{1, {"b"}}});
  append({Place{0, {"a", "b", "c"}}});
  EXPECT_EQ(ledger.nominations().back().replicas, 1);
  append({Place{1, {"b", "c"}}});
  EXPECT_EQ(ledger.nominations().back().replicas, 2);

  Ledger informed = ledger;
  append({AskForReplicas{{1}}});
  EXPECT_EQ(state().replicas(), 2);
  informed.append({1, {AskForReplicas{{3}}, Place{1, {"b", "c", "a"}}}});
  EXPECT_EQ(informed.appended().replicas(), 3);
  EXPECT_EQ(informed.nominations().back().replicas, 2) << "nobody checked for the larger quorum";
}

TEST_F(LedgerTest, NewVotersWaitUntilAnEntryRecordsTheirNominationAsPublished) {
  append({Register{{"a"}}, Register{{"b"}}, Place{0, {"a"}}, Place{1, {"a"}}});
  append({Place{0, {"b"}}, Place{1, {"b"}}, Appoint{{"b"}}});
  ledger.publish_through(3);
  EXPECT_THAT(ledger.nominations().front().voters, ElementsAre("b"));
  EXPECT_THAT(ledger.voter_sets().back().voters, ElementsAre("a"));

  // The old voters count until that entry is published too.
  ledger.append({.term = 1, .published = 3});
  ASSERT_EQ(ledger.voter_sets().size(), 2);
  EXPECT_THAT(ledger.voter_sets()[0].voters, ElementsAre("a"));
  ledger.publish_through(4);
  ASSERT_EQ(ledger.voter_sets().size(), 1);
  EXPECT_THAT(ledger.voter_sets()[0].voters, ElementsAre("b"));
}

}  // namespace
}  // namespace quorra::protocol
