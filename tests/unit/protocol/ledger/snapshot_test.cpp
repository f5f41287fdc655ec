#include <gmock/gmock.h>

#include <random>

#include "protocol/ledger/ledger.h"

namespace quorra::protocol {
namespace {

constexpr uint32_t kRuns = 6000;  // several blocks of every list

// A study in which everything happens, and much of it is not valid.
class Busy {
 public:
  Entry next(const Ledger& ledger) {
    const LedgerState& state = ledger.appended();
    Entry entry{1 + state.index() / 700, {}, state.index() - std::min(state.index(), below(3))};
    if (state.index() == 0) {
      entry.operations = {Settings{kRuns, 10, 2}, Register{{"a"}}, Register{{"b"}},
                          AskForReplicas{{1}},    Place{0, {"a"}}, UseModel{{{"command", 5}}}};
    }
    for (int count = 0; count < 8; ++count) entry.operations.push_back(operation(state));
    return entry;
  }

  std::vector<Token> tokens;

 private:
  uint64_t below(uint64_t end) { return dice_() % end; }

  Operation operation(const LedgerState& state) {
    const auto run = static_cast<RunId>(below(kRuns));
    const auto later = state.running().lower_bound(run);
    const Attempt open = later == state.running().end() ? Attempt{run} : state.open_attempt(*later);
    const study::MeshFingerprint mesh{{{{below(20) == 0 ? 9.0 : 5.0}, 0.1}}};
    switch (below(12)) {
      case 0:
        return Claim{run, uint32_t(state.attempts_at(run).size() + 1), std::to_string(below(900))};
      case 1:
        return Fence{open.run,      open.number,   std::string(below(30), 'x'),
                     below(2) == 0, below(2) == 0, below(2) == 0};
      case 2:
        return ResetFailures{run, uint32_t(below(3)), below(2) == 0};
      case 3:
        return below(9) ? Operation(AttemptTimer{open.token, 3, 4000}) : Cancel{run};
      case 4:
        return below(99) ? Operation(Drain{"b"}) : Constitute{{below(2) ? "a" : "b"}, 1};
      case 5:
      case 6:
      case 7:
        return Commit{state.epoch() + 1, dice_(), {open.token}, {uint32_t(below(50))}};
      default:
        tokens.push_back(dice_());
        return Admit{below(2) ? run : open.run, tokens.back(), 0, below(9) == 0,
                     below(2) ? std::optional(mesh) : std::nullopt};
    }
  }

  std::mt19937_64 dice_{7};
};

Ledger sent(const Ledger& ledger) {
  Ledger copy = ledger.empty_like();
  EXPECT_TRUE(copy.merge(decode<Excerpt>(encode(ledger.excerpt_after({})))));
  return copy;
}

Ledger ledger_of(Term term, uint64_t length, Ledger ledger = Ledger(1, 0)) {
  while (ledger.head().index < length) ledger.append({term, {}, ledger.head().index});
  return ledger;
}

TEST(Snapshots, ALedgerThatIsRestoredAgainAndAgainAnswersAsOneThatKeptEveryEntry) {
  Busy study;
  Ledger whole(1, UINT64_MAX), restored(1, 2000);
  std::vector<Head> heads;
  while (whole.head().index < 9000) {
    const Entry entry = study.next(whole);
    whole.append(entry);
    restored.append(entry);
    heads.push_back(whole.head());
    if (heads.size() % 290 == 0) restored = sent(restored);
  }
  ASSERT_TRUE(restored.excerpt_after({}).snapshot && !whole.excerpt_after({}).snapshot);
  for (const Head& head : heads) ASSERT_TRUE(restored.extends(head));
  const LedgerState &right = whole.appended(), &state = restored.appended();
  ASSERT_GT(right.epoch(), 2500);
  EXPECT_THAT(state.manifest(state.epoch()),
              testing::ElementsAreArray(right.manifest(right.epoch())));
  for (RunId run = 0; run < kRuns; ++run) {
    ASSERT_EQ(state.attempts_at(run).all(), right.attempts_at(run).all());
    ASSERT_EQ(state.state_of(run), right.state_of(run));
  }
  for (const Token token : study.tokens) {
    ASSERT_EQ(*state.find(token), *right.find(token));
    ASSERT_EQ(state.timer_of(token).silent_ms, right.timer_of(token).silent_ms);
  }
  for (Epoch epoch = 1; epoch <= state.epoch(); ++epoch)
    ASSERT_EQ(state.find(state.commit_of(epoch).tokens.at(0))->epoch, epoch);
  EXPECT_EQ(state.running(), right.running());
  EXPECT_EQ(state.runs_without_centres(), right.runs_without_centres());
  EXPECT_EQ(restored.voter_sets().front().from, whole.voter_sets().front().from);
  EXPECT_EQ(encode(restored.condensed()), encode(whole.condensed()));
}

TEST(Snapshots, ACountedRunTakesUnderTwentyBytes) {
  Ledger ledger(1);
  ledger.append({1, {Settings{kRuns, 10, 2}}});
  for (RunId run = 0; run < kRuns;) {
    Entry entry{1, {}, ledger.head().index};
    Commit commit{ledger.appended().epoch() + 1, 7};
    for (; commit.tokens.size() < 20; ++run) {
      commit.tokens.push_back(run + 1);
      entry.operations.insert(entry.operations.end(),
                              {Claim{run, 1, "a launcher with a long name"},
                               Admit{run, run + 1, 1, false, {{{{{5.0}, 0.1}}}}}});
    }
    entry.operations.emplace_back(commit);
    ledger.append(entry);
  }
  ledger.publish_through(ledger.head().index);
  ASSERT_EQ(ledger.history().runs, kRuns);
  EXPECT_LT(encode(ledger.condensed()).size(), 20 * kRuns);
}

TEST(Snapshots, OneReplacesOnlyWhatWasNeverPublished) {
  const Ledger shared = ledger_of(1, 5);
  const Ledger newest = ledger_of(3, 20, shared);
  Ledger deposed = ledger_of(2, 6, shared), rival = ledger_of(2, 7, shared);
  const Head rivals_head = rival.head();
  ASSERT_TRUE(newest.excerpt_after(shared.head()).snapshot);

  EXPECT_EQ(deposed.merge(newest.excerpt_after(deposed.head())), 5);
  EXPECT_EQ(deposed.head(), newest.head());
  EXPECT_EQ(rival.merge(newest.excerpt_after(rival.head())), std::nullopt);
  EXPECT_EQ(rival.head(), rivals_head);
}

TEST(Snapshots, ALargeDefinitionIsNotWrittenAgainUntilThatSavesRoom) {
  Ledger ledger = ledger_of(1, 5);
  const std::vector<Piece> pieces = cut_into_pieces(std::string(1'000'000, '7'));
  ledger.append({1, redefine({}, 0, pieces, {Settings{10, 1, 1}}), 5});
  ledger.publish_through(6);
  ASSERT_EQ(ledger.published().revision().number, 1);
  EXPECT_FALSE(ledger.is_worth_condensing(0, 1'400'000));
  EXPECT_TRUE(ledger.is_worth_condensing(0, 1'600'000));
}

TEST(Snapshots, AnEditThatWasCutShortDoesNotPutThemOffForEver) {
  Ledger ledger = ledger_of(1, 5);
  ledger.append({1, {Draft{0, Piece("the first half")}}, 5});
  ledger.publish_through(6);
  EXPECT_FALSE(ledger.is_worth_condensing(0, 1000));
  EXPECT_TRUE(ledger_of(2, 10, ledger).is_worth_condensing(0, 1000));
}

TEST(Snapshots, ALateOneTakesNoLedgerBack) {
  const Ledger earlier = ledger_of(1, 5);
  Ledger later = ledger_of(1, 20, earlier);
  EXPECT_EQ(later.merge(earlier.condensed()), 20);
  EXPECT_EQ(later.head().index, 20);
}

TEST(Snapshots, OneThatIsDamagedOrOfAnotherLedgerIsRefused) {
  Excerpt damaged = ledger_of(1, 5).condensed(), misnamed = damaged;
  damaged.snapshot->pieces.front() = Piece("other bytes");
  ++misnamed.after.hash;
  Ledger ledger(1);
  EXPECT_THROW(ledger.merge(damaged), CorruptData);
  EXPECT_THROW(ledger.merge(misnamed), CorruptData);
  EXPECT_EQ(ledger.head(), Head{});
}

TEST(EndedAttempts, CopiesThatComeToDifferSeeNothingOfEachOther) {
  const auto fenced = [](RunId run, Token token, std::string reason) {
    return Attempt{run, 1, token, "", Attempt::State::kFenced, false, 0, std::move(reason)};
  };
  EndedAttempts one;
  for (RunId run = 0; run < 3000; ++run) one.push_back(fenced(run, run + 1, "early"));
  EndedAttempts other = one;
  other.replace(7, fenced(7, 8, "excused"));
  for (RunId run = 3000; run < 9000; ++run) {
    one.push_back(fenced(run, run + 1, "one"));
    other.push_back(fenced(run + 10'000, run + 10'001, "other"));
    ASSERT_EQ(one.find(Token{run + 1}), run);
    ASSERT_EQ(other.find(run + 10'000, 1), run);
    ASSERT_FALSE(other.find(Token{run + 1}) || one.find(run + 10'000, 1));
    ASSERT_EQ(other[run].reason, "other");
  }
  EXPECT_EQ(one[7].reason, "early");
  EXPECT_EQ(other[7].reason, "excused");
}

}  // namespace
}  // namespace quorra::protocol
