#include "launcher/files/restart_dirs.h"

#include <gmock/gmock.h>

#include "platform/os/files.h"
#include "study/directory/saves.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

using ::testing::HasSubstr;

class Restarts : public ::testing::Test {
 protected:
  // One job, which saves this checkpoint. Returns why it earns no continuation, or "".
  std::string job(std::optional<int64_t> checkpoint, const std::string& own_file = "") {
    const auto folder = dirs_.open({7, ++attempt_}, "model");
    if (checkpoint) {
      remove_all(folder / study::kSavesFolder);  // a save deletes those that did not lead to it
      replace_hint(folder / study::kSavesFolder / study::SaveName{attempt_, *checkpoint}.text(),
                   "");
    }
    if (!own_file.empty()) replace_hint(folder / own_file, "");
    return dirs_.objection_to_continuing({7, attempt_}).value_or("");
  }

  ScratchDirectory scratch_;
  RestartDirs dirs_{scratch_.path, 5};
  uint32_t attempt_ = 0;
};

TEST_F(Restarts, AJobMustSaveAHigherCheckpointButMayRepeatEachOnce) {
  EXPECT_EQ(job(10), "");
  EXPECT_THAT(job({}, "log"), HasSubstr("beyond 10"));
  EXPECT_EQ(job(10), "");
  EXPECT_THAT(job(10), HasSubstr("beyond 10"));
  EXPECT_THAT(job(10), HasSubstr("beyond 10"));
  EXPECT_EQ(job(11), "");
}

TEST_F(Restarts, ASolverThatNeverSavesIsJudgedByItsFilesButNotForEver) {
  EXPECT_THAT(job({}), HasSubstr("wrote nothing"));
  for (const char* file : {"a", "b/c", "d", "e", "f"}) EXPECT_EQ(job({}, file), "");
  EXPECT_THAT(job({}, "g"), HasSubstr("max_continuations"));
}

TEST_F(Restarts, ARunWhoseFolderWasDeletedNeedNotGetAsFarAgainInOneJob) {
  job(10);
  job(20);
  remove_all(scratch_.path / "7/restart-model");
  EXPECT_EQ(job(5), "");
}

TEST_F(Restarts, NorNeedOneThatLostItsOwnCheckpoint) {
  dirs_ = {scratch_.path, 100};
  for (const int checkpoint : {10, 20, 30, 30, 10, 20, 30, 40, 30, 40, 50})
    EXPECT_EQ(job(checkpoint), "") << "in job " << attempt_;
}

TEST_F(Restarts, ButOneThatKeepsFallingBackIsChargedEachTime) {
  dirs_ = {scratch_.path, 100};
  for (const int checkpoint : {30, 10}) EXPECT_EQ(job(checkpoint), "");
  for (const int checkpoint : {20, 30}) {
    EXPECT_EQ(job(checkpoint), "");
    EXPECT_THAT(job(10), HasSubstr("got no further"));
  }
}

TEST_F(Restarts, GoingBackToAnEarlierSaveIsNoProgressInItself) {
  job(20);
  const auto saves = dirs_.open({7, ++attempt_}, "model") / study::kSavesFolder;
  rename(saves / "1-20.save", saves / "1-10.save");  // as resume(10) leaves it
  EXPECT_EQ(job(15), "");
  EXPECT_THAT(dirs_.objection_to_continuing({7, 2}).value_or(""), HasSubstr("got no further"));
}

TEST_F(Restarts, AFailedRunKeepsItsFolderOnlyIfItWasStillGettingFurther) {
  job(10, "checkpoint");
  job(20);
  dirs_.give_up(7);
  EXPECT_TRUE(exists(dirs_.open({7, 3}, "model") / "checkpoint"));
  dirs_.give_up(7);
  EXPECT_TRUE(is_empty(dirs_.open({7, 4}, "model")));
}

TEST_F(Restarts, AnotherModelOrARefusalMeansAnEmptyFolder) {
  job(10, "checkpoint");
  EXPECT_TRUE(is_empty(dirs_.open({7, 2}, "other")));
  const auto folder = dirs_.open({7, 3}, "model");
  EXPECT_TRUE(exists(folder / "checkpoint"));
  replace_hint(folder / study::kSavesFolder / study::kRefusedMark, "");
  EXPECT_TRUE(is_empty(dirs_.open({7, 4}, "model")));
  EXPECT_TRUE(is_there(folder.string() + ".refused-3/checkpoint"));
}

}  // namespace
}  // namespace quorra::launcher
