#include <gmock/gmock.h>

#include "protocol/ledger/state.h"

namespace quorra::protocol {
namespace {

using ::testing::ElementsAre;
using ::testing::FieldsAre;

const Model kOld = {{"in.txt", 1}}, kNew = {{"in.txt", 2}};

class ModelTest : public testing::Test {
 protected:
  ModelTest() { apply(Settings{.run_count = 4, .concurrency = 4, .max_attempts = 3}); }
  void apply(Operation operation) { state_.apply(decode<Entry>(encode(Entry{1, {operation}}))); }
  void count_a_run() {
    apply(Admit{0, 100});
    apply(Commit{1, 7, {100}});
  }
  const auto& versions() const { return state_.models().versions(); }

  LedgerState state_{1};
};

TEST_F(ModelTest, ItMayChangeOnlyWhileNoRunCanCount) {
  apply(UseModel{kOld});
  apply(Claim{0, 1, "launcher"});
  apply(UseModel{kNew});
  EXPECT_THAT(versions(), ElementsAre(FieldsAre(kOld, 0)));
  apply(Fence{0, 1, "it crashed"});
  apply(UseModel{kNew});
  EXPECT_THAT(versions(), ElementsAre(FieldsAre(kNew, 0)));
}

TEST_F(ModelTest, AfterARunHasCountedItChangesOnlyOnTheUsersWordWhichIsKept) {
  apply(UseModel{kOld});
  count_a_run();
  apply(UseModel{kNew});
  EXPECT_THAT(versions(), ElementsAre(FieldsAre(kOld, 0)));
  for (int repeat = 0; repeat < 2; ++repeat) apply(UseModel{kNew, true});
  apply(UseModel{kOld});
  EXPECT_THAT(versions(), ElementsAre(FieldsAre(kOld, 0), FieldsAre(kNew, 1)));
}

TEST_F(ModelTest, AStudyThatHadNoneTakesTheFirstAndSaysWhichRunsCameBefore) {
  count_a_run();
  apply(UseModel{kOld});
  apply(UseModel{kNew});
  EXPECT_THAT(versions(), ElementsAre(FieldsAre(kOld, 1)));
}

}  // namespace
}  // namespace quorra::protocol
