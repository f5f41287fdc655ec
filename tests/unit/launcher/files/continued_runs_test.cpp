// Each job here is prepared by a new launcher, which has not seen the last one end.
#include <gmock/gmock.h>

#include <fstream>

#include "launcher/files/job_presence.h"
#include "launcher/files/work_dirs.h"
#include "platform/os/files.h"
#include "study/directory/saves.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

class ContinuedRunsTest : public testing::Test {
 protected:
  ContinuedRunsTest() {
    for (const char* file : {"home/solver", "home/terrain", "meuse/rain"})
      replace_file(folder_ / file, "100");
    study_.home = folder_ / "home";
    study_.runs.command = {"sh", "solver"};
    study_.runs.links = {"terrain"};
    study_.runs.continue_codes = {75};
    study_.runs.continued_inputs = study::ContinuedInputs::kKept;
  }
  WorkDirs launcher() const { return {study_, folder_ / "study", credentials_, 1}; }
  JobSpec next_job() { return launcher().prepare({0, ++attempt_}); }
  static fs::path restart_dir_of(const JobSpec& job) {
    return job.environment.at(study::kRestartDirVariable);
  }
  static fs::path presence_of(const JobSpec& job) {
    return job.work_dir / job.environment.at(kPresenceVariable);
  }
  static void start_on_another_machine(const JobSpec& job) {
    create_empty_file(presence_of(job) / "elsewhere");
  }
  static void make_progress(const JobSpec& job) {
    replace_file(job.work_dir / "terrain", "60");
    replace_file(restart_dir_of(job) / "days", "1");
  }

  const ScratchDirectory scratch_;
  const fs::path folder_ = scratch_.path;
  study::Study study_;
  Credentials credentials_{.secret = "secret"};
  uint32_t attempt_ = 0;
};

TEST_F(ContinuedRunsTest, AJobThatNeverBeganIsShutOutAndCostsNoCopy) {
  const JobSpec first = next_job();
  make_progress(first);
  ASSERT_TRUE(exists(presence_of(first)));
  const JobSpec second = next_job();
  EXPECT_FALSE(exists(presence_of(first)));
  EXPECT_EQ(second.work_dir, first.work_dir);
  EXPECT_EQ(restart_dir_of(second), restart_dir_of(first));
}

TEST_F(ContinuedRunsTest, AJobThatWakesCannotReachItsSuccessorsFiles) {
  const JobSpec first = next_job();
  start_on_another_machine(first);
  make_progress(first);
  const std::array paths = {first.work_dir / "terrain", restart_dir_of(first) / "days"};
  std::array open = {std::ofstream(paths[0], std::ios::app),
                     std::ofstream(paths[1], std::ios::app)};
  const JobSpec second = next_job();
  for (std::ofstream& file : open) file << "late" << std::flush;
  for (const fs::path& path : paths) EXPECT_THROW(replace_file(path, "late"), FileError);
  EXPECT_EQ(read_file(second.work_dir / "terrain"), "60");
  EXPECT_EQ(read_file(restart_dir_of(second) / "days"), "1");
  EXPECT_EQ(read_file(study_.home / "terrain"), "100");
  const JobSpec third = next_job();
  EXPECT_EQ(third.work_dir, second.work_dir);
  EXPECT_EQ(restart_dir_of(third), restart_dir_of(second));
}

TEST_F(ContinuedRunsTest, NorIfItHadNoCheckpointYet) {
  const JobSpec first = next_job();
  start_on_another_machine(first);
  const JobSpec second = next_job();
  make_progress(first);
  EXPECT_EQ(read_file(second.work_dir / "terrain"), "100");
  EXPECT_TRUE(fs::is_empty(restart_dir_of(second)));
}

TEST_F(ContinuedRunsTest, ARunWhoseCheckpointHasAPathThatMustChangeBeginsAgain) {
  const JobSpec first = next_job();
  start_on_another_machine(first);
  make_progress(first);
  replace_file(restart_dir_of(first) / "settings", first.work_dir.native());
  const JobSpec second = next_job();
  EXPECT_EQ(read_file(second.work_dir / "terrain"), "100");
  EXPECT_FALSE(holds_a_checkpoint(restart_dir_of(second)));
}

TEST_F(ContinuedRunsTest, SoDoesOneWhoseDirectoryHasGone) {
  make_progress(next_job());
  fs::remove_all(folder_ / "study/launcher/trees");
  EXPECT_FALSE(holds_a_checkpoint(restart_dir_of(next_job())));
}

TEST_F(ContinuedRunsTest, ARunWhoseNumbersAreGivenAgainAfterARestoreBeginsAgainOnlyOnce) {
  for (int job = 0; job < 3; ++job) make_progress(next_job());
  attempt_ = 1;
  const JobSpec again = next_job();
  EXPECT_EQ(read_file(again.work_dir / "terrain"), "100");
  EXPECT_FALSE(holds_a_checkpoint(restart_dir_of(again)));
  make_progress(again);
  for (int job = 0; job < 2; ++job) {
    const JobSpec later = next_job();
    EXPECT_EQ(later.work_dir, again.work_dir);
    EXPECT_EQ(read_file(later.work_dir / "terrain"), "60");
    EXPECT_EQ(read_file(restart_dir_of(later) / "days"), "1");
  }
}

TEST_F(ContinuedRunsTest, ANewLauncherGivesALaterJobThePlacesThatItsRunHadMissed) {
  for (const auto rule : {study::ContinuedInputs::kKept, study::ContinuedInputs::kFresh}) {
    study_.runs.continued_inputs = rule;
    fs::remove_all(folder_ / "study");
    WorkDirs first = launcher();
    const JobSpec lacking = first.prepare({0, 1});
    study::DeadEnd{"../meuse"}.mark_as_tried(lacking.work_dir);
    ASSERT_TRUE(first.changed_input({0, 1}));
    const JobSpec given = first.prepare({0, attempt_ = 2});
    make_progress(given);
    replace_file(given.work_dir / "../meuse/rain", "3");
    const JobSpec later = next_job();
    EXPECT_EQ(read_file(restart_dir_of(later) / "days"), "1");
    EXPECT_EQ(read_file(later.work_dir / "../meuse/rain"),
              rule == study::ContinuedInputs::kKept ? "3" : "100");
  }
}

TEST_F(ContinuedRunsTest, ACheckpointIsNotUsedIfItsJobMissedAnInputUnseen) {
  const JobSpec first = next_job();
  make_progress(first);
  study::DeadEnd{"../meuse"}.mark_as_tried(first.work_dir);
  const JobSpec second = next_job();
  EXPECT_FALSE(holds_a_checkpoint(restart_dir_of(second)));
  EXPECT_EQ(read_file(second.work_dir / "../meuse/rain"), "100");
}

TEST_F(ContinuedRunsTest, NothingIsMadeOrRemovedThroughALinkThatTheRunHasLeft) {
  replace_file(study_.home / "case/deck", "100");
  study_.runs.links = {"terrain", "case"};
  for (const auto rule : {study::ContinuedInputs::kKept, study::ContinuedInputs::kFresh}) {
    study_.runs.continued_inputs = rule;
    const JobSpec job = next_job();
    make_progress(job);
    fs::remove_all(job.work_dir / "case");
    fs::create_symlink(study_.home / "case", job.work_dir / "case");
    const JobSpec later = next_job();
    EXPECT_EQ(is_symlink(later.work_dir / "case"), rule == study::ContinuedInputs::kKept);
    EXPECT_EQ(read_file(study_.home / "case/deck"), "100");
  }
}

}  // namespace
}  // namespace quorra::launcher
