#include "protocol/ledger/revision.h"

#include <gmock/gmock.h>

#include "protocol/ledger/ledger.h"
#include "study/directory/definition.h"
#include "study/step_times.h"

namespace quorra::protocol {
namespace {

class Revisions : public testing::Test {
 protected:
  static Terms terms(uint32_t runs, uint32_t rows = 0, uint32_t concurrency = 1) {
    return {{.run_count = runs, .concurrency = concurrency, .max_attempts = 1}, rows};
  }
  std::vector<Operation> edit(const std::string& bytes, const Terms& wanted = terms(4)) const {
    return redefine(state().revision(), runs(), cut_into_pieces(bytes), wanted);
  }
  // As a rank would get it.
  void append(std::vector<Operation> operations) {
    ledger.append(decode<Entry>(encode(Entry{1, std::move(operations)})));
  }
  const LedgerState& state() const { return ledger.appended(); }
  uint32_t runs() const { return state().settings().run_count; }
  std::string bytes() const { return state().revision().bytes(); }

  Ledger ledger{1};
  const std::string large = std::string(kPieceBytes, 'a') + std::string(2 * kPieceBytes + 5, 'b');
};

TEST_F(Revisions, ADefinitionAppearsOnlyWithItsLastOperation) {
  for (const Operation& operation : edit(large)) {
    EXPECT_EQ(state().revision().number, 0);
    append({operation});
  }
  EXPECT_EQ(bytes(), large);
  EXPECT_EQ(state().revision().number, 1);
  EXPECT_EQ(state().revision().entry, 5);
  EXPECT_EQ(runs(), 4);
}

TEST_F(Revisions, AnEditOfARevisionThatHasBeenReplacedDoesNothing) {
  append(edit("first"));
  const auto one = edit("one"), other = edit("other", terms(9));
  append(one);
  append(other);
  append(one);
  EXPECT_EQ(bytes(), "one");
  EXPECT_EQ(state().revision().number, 2);
  EXPECT_EQ(runs(), 4);
}

TEST_F(Revisions, AnEditDoesNothingIfTheStudyHasGrownSinceItWasChecked) {
  append(edit("first", terms(4, 8)));
  const auto other_rows = edit("other", terms(4, 8));
  append({Amend{.run_count = 6}});
  append(other_rows);
  EXPECT_EQ(bytes(), "first");
}

TEST_F(Revisions, TheRunCountNeverShrinksNorPassesTheRows) {
  append({Settings{.run_count = 4}, FixRows{{}, {4, 1}}});
  append(edit("first", terms(4, 8)));
  append({Amend{.run_count = 7}, Amend{.run_count = 9}});
  EXPECT_EQ(runs(), 7);
  append(edit("too few rows", terms(4, 6)));
  EXPECT_EQ(bytes(), "first");
  append(edit("enough", terms(4, 7)));
  EXPECT_EQ(bytes(), "enough");
  EXPECT_EQ(runs(), 7);
}

TEST_F(Revisions, AnAmendmentStandsUntilTheFileChangesThatSetting) {
  append(edit("first"));
  append({Amend{.concurrency = 5}});
  append(edit("second"));
  EXPECT_EQ(state().settings().concurrency, 5);
  append(edit("third", terms(4, 0, 2)));
  EXPECT_EQ(state().settings().concurrency, 2);
}

TEST_F(Revisions, ADraftThatLacksAPieceDefinesNothingAndHindersNoOther) {
  append(edit(large));
  const std::string other(large.size(), 'c');
  for (int lost = 0; lost < 5; ++lost) {
    std::vector<Operation> operations = edit(other);
    operations.erase(operations.begin() + lost);
    append(operations);
    EXPECT_EQ(state().revision().number, 1);
  }
  append(edit(large.substr(0, kPieceBytes)));
  EXPECT_EQ(bytes(), large.substr(0, kPieceBytes));
}

TEST_F(Revisions, AnEditAtTheEndRepeatsOnlyTheLastPiece) {
  append(edit(large));
  const auto operations = edit(large + "more");
  EXPECT_LT(encode(operations).size(), 100);
  append(operations);
  EXPECT_EQ(bytes(), large + "more");
}

TEST_F(Revisions, WhicheverComesFirstOfASealAndAnEditOfItsTimesStands) {
  const auto with_step = [](double step) {
    Bytes bytes = encode(study::Definition{.times = {{study::TimeSpec{.step = step}}}});
    Encoder(bytes).put(uint64_t{0});
    return std::string(text_of(bytes));
  };
  const auto seal = [&](RunId run, double step) {
    const PlaceMesh read{study::name_of_times_read(0, 2),
                         study::fingerprint_of_times(std::vector{0.0, step})};
    append({Admit{.run = run, .token = run + 1}, ComparePlaces{run + 1, {read}}});
    return state().state_of(run);
  };
  append(edit(with_step(1)));
  append(edit(with_step(60)));
  EXPECT_EQ(seal(0, 1), RunState::kWaiting) << "and its one attempt is not spent";
  EXPECT_EQ(seal(1, 60), RunState::kRunning);
  append(edit(with_step(1)));
  EXPECT_EQ(bytes(), with_step(60));
}

}  // namespace
}  // namespace quorra::protocol
