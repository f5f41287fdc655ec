#include "launcher/work_dirs.h"

#include <gmock/gmock.h>

#include "platform/os/files.h"
#include "platform/os/process.h"
#include "study/directory/claim.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

using ::testing::ElementsAre;
using ::testing::EndsWith;

class WorkDirsTest : public testing::Test {
 protected:
  const ScratchDirectory scratch_;
  const std::filesystem::path folder_ = scratch_.path;

  WorkDirsTest() {
    for (const char* file : {"home/solver", "home/sh", "home/in.txt", "home/mesh/a", "tool"}) {
      replace_file(folder_ / file, "a { q {q}; ${q} {other} {{run}} }", 0755);
    }
    study_.home = folder_ / "home";
    study_.design.given = study::parse_csv("q\n1.50\n2e3\n", "table");
  }
  WorkDirs work_dirs() const { return {study_, folder_ / "study", credentials_, 2}; }
  std::string at_home(const char* name) const { return study_.home / name; }

  study::Study study_;
  Credentials credentials_{.secret = "secret"};
};

TEST_F(WorkDirsTest, PathsInTheCommandAreRelativeToTheStudyFile) {
  study_.runs.command = {"sh", "./solver", "--in=in.txt", "../tool", ".", "out.txt", "mesh"};
  const JobSpec spec = work_dirs().prepare({1, 1});
  EXPECT_THAT(spec.command, ElementsAre("sh", at_home("solver"), "--in=" + at_home("in.txt"),
                                        at_home("../tool"), ".", "out.txt", "mesh"));
  EXPECT_TRUE(exists(spec.work_dir / "mesh/a"));
}

TEST_F(WorkDirsTest, AShellLineFindsItsProgramButDoesNotOverwriteTheUsersFiles) {
  study_.runs.command = {"sh", "-c", "./solver -v >in.txt && ./solver > in.txt"};
  const JobSpec spec = work_dirs().prepare({1, 1});
  EXPECT_TRUE(is_executable(spec.work_dir / "solver"));
  EXPECT_FALSE(exists(spec.work_dir / "in.txt"));
}

TEST_F(WorkDirsTest, AFileThatIsFedIsEachRunsOwnAlthoughOneOfItsNameIsBesideTheStudyFile) {
  study_.runs.command = {"quorra", "feed",   "--field", "depth=./in.txt:H", "--",
                         "sh",     "in.txt", "--field", "bed=mesh"};
  const JobSpec spec = work_dirs().prepare({1, 1});
  EXPECT_EQ(spec.command[6], "in.txt");
  EXPECT_FALSE(exists(spec.work_dir / "in.txt"));
  EXPECT_TRUE(exists(spec.work_dir / "mesh/a"));
}

TEST_F(WorkDirsTest, ParametersArriveByArgumentEnvironmentAndTemplate) {
  study_.runs.command = {"solver", "in.txt", "{q}/{run}/{attempt}"};
  study_.runs.environment = {{"INFLOW", "{q}"}};
  study_.runs.templates = {"in.txt", "mesh/", "solver"};
  const JobSpec spec = work_dirs().prepare({1, 4});
  EXPECT_THAT(spec.command, ElementsAre("./solver", "in.txt", "2e3/1/4"));
  EXPECT_EQ(spec.environment.at("INFLOW"), "2e3");
  EXPECT_EQ(
      study::attempt_of_claim(credentials_, 1, std::stoul(spec.environment.at("QUORRA_CLAIM"))), 4);
  EXPECT_EQ(read_file(spec.work_dir / "mesh/a"), "a { q 2e3; ${q} {other} {1} }");
}

TEST_F(WorkDirsTest, AMissingInputIsALastingRefusal) {
  study_.runs.command = {"solver"};
  study_.runs.links = {"absent"};
  EXPECT_THAT(
      [&] {
        work_dirs().prepare({0, 1});
      },
      ::testing::Throws<StartRefused>(::testing::Field(&StartRefused::lasting, true)));
}

TEST_F(WorkDirsTest, OnlyTheEndOfALogIsQuoted) {
  study_.runs.command = {"solver"};
  replace_file(work_dirs().prepare({0, 1}).log, std::string(1 << 20, 'x') + "\none\n\ntwo\n");
  EXPECT_THAT(work_dirs().quote_log({0, 1}, 2), EndsWith("solver.log:\n    one\n    two"));
}

}  // namespace
}  // namespace quorra::launcher
