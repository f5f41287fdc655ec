#include <gtest/gtest.h>

#include "unit/launcher/model_study.h"

namespace quorra::launcher {
namespace {

class StopAt : public testing::Test {
 protected:
  StopAt() {
    study.config.runs.count = 80;
    study.config.runs.stop_at = {20, 40};
    study.fate = [](JobId id) { return Fate{.after = id.run % 7 == 0 ? 50s : 10s}; };
  }

  ModelStudy study{{.run_count = 20, .concurrency = 8, .max_attempts = 2}};
};

TEST_F(StopAt, TheStudyEndsAtTheFirstDeclaredCountThatIsEnough) {
  study.enough_runs = 25;
  EXPECT_EQ(study.run_for()->outcome, Ending::Outcome::kComplete);
  EXPECT_EQ(study.started.size(), 40);
  EXPECT_EQ(study.judged, (std::vector<size_t>{20, 40}));
}

TEST_F(StopAt, AStudyThatIsNeverGoodEnoughHasAllItsRuns) {
  EXPECT_EQ(study.run_for()->outcome, Ending::Outcome::kComplete);
  EXPECT_EQ(study.committed(), 80);
}

TEST_F(StopAt, ARefusedExtensionEndsTheLaunchingAndSaysWhy) {
  study.room_for_runs = 30;
  const Ending ending = study.run_for().value();
  EXPECT_EQ(ending.outcome, Ending::Outcome::kBroken);
  EXPECT_NE(ending.message.find("no room for so many runs"), std::string::npos);
  EXPECT_EQ(study.committed(), 20);

  study.room_for_runs = SIZE_MAX;
  study.restart_launcher();
  EXPECT_EQ(study.run_for()->outcome, Ending::Outcome::kComplete);
  EXPECT_EQ(study.committed(), 80);
}

TEST_F(StopAt, RestartsAndOutagesChangeNoVerdict) {
  study.enough_runs = 25;
  for (int turn = 0; !study.run_for(700ms); ++turn) {
    study.down = turn % 3 == 0;
    study.restart_launcher();
  }
  study.down = false;
  study.restart_launcher();
  EXPECT_EQ(study.run_for()->outcome, Ending::Outcome::kComplete);
  EXPECT_EQ(study.committed(), 40);
}

TEST_F(StopAt, ACountThatWasNotDeclaredIsNotJudged) {
  study.enough_runs = 1;
  study.submit(protocol::Amend{.run_count = 30});
  study.run_for();
  EXPECT_EQ(study.judged, std::vector<size_t>{40});
}

TEST_F(StopAt, AFurtherAllocationStaysForTheVerdict) {
  study.enough_runs = 25;
  study.allocation = 4;
  ModelStudy further(study, "second", 4);
  further.enough_runs = 25;
  while (!further.run_for(100ms)) study.run_for(100ms);
  EXPECT_EQ(study.committed(), 40);
}

}  // namespace
}  // namespace quorra::launcher
