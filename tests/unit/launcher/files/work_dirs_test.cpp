#include "launcher/files/work_dirs.h"

#include <gmock/gmock.h>

#include "launcher/side_by_side.h"
#include "platform/os/files.h"
#include "platform/os/process.h"
#include "study/directory/claim.h"
#include "study/directory/saves.h"
#include "unit/file_size_limit.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::IsEmpty;

// Without the watcher, which is given the full path of a program on the PATH.
std::vector<std::string> command_of(const JobSpec& spec) {
  if (std::ranges::count(spec.command, std::string("--watch-job")) == 0) return spec.command;
  std::vector words(spec.command.begin() + 2, spec.command.end());
  const std::string name = std::filesystem::path(words.front()).filename();
  if (words.front() == find_program(name)) words.front() = name;
  return words;
}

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
  const auto own = [&](const char* name) {
    return (folder_ / "study/launcher/trees/1-1" / folder_.relative_path() / name)
        .lexically_normal()
        .string();
  };
  EXPECT_THAT(command_of(spec),
              ElementsAre("sh", "./solver", "--in=in.txt", "../tool", ".", "out.txt", "mesh"));
  for (const char* name : {"home/solver", "home/in.txt", "tool"})
    EXPECT_TRUE(is_regular_file(std::filesystem::symlink_status(own(name)))) << name;
  EXPECT_TRUE(exists(spec.work_dir / "mesh/a"));
}

TEST_F(WorkDirsTest, AttemptsThatArePreparedSideBySideEachGetTheirOwnRow) {
  std::string table = "q\n";
  std::vector<RunId> runs;
  for (RunId run = 0; run < 64; runs.push_back(run++)) table += std::to_string(100 + run) + "\n";
  study_.design.given = study::parse_csv(table, "table");
  replace_file(study_.home / "deck", "{q}");
  study_.runs.templates = {"deck"};
  study_.runs.command = {"sh", "deck", "mesh"};
  WorkDirs dirs = work_dirs();
  ASSERT_TRUE(dirs.prepares_side_by_side());
  ThreadPool pool("prepare", 16);
  auto specs = side_by_side(pool, runs, [&](RunId run) { return dirs.prepare({run, 1}); });
  for (const RunId run : runs) {
    const JobSpec spec = specs[run].get();
    EXPECT_EQ(read_file(spec.work_dir / "deck"), std::to_string(100 + run));
    EXPECT_TRUE(exists(spec.work_dir / "mesh/a"));
  }
  EXPECT_EQ(dirs.unreleased().size(), runs.size());
}

TEST_F(WorkDirsTest, AnEditThatOneAttemptNoticesIsGivenToNoneOfThoseBesideIt) {
  study_.runs.command = {"sh", "in.txt"};
  study_.design.given = study::parse_csv("q\n1\n2\n3\n4\n5\n6\n7\n8\n9\n", "table");
  const std::vector<RunId> runs = {1, 2, 3, 4, 5, 6, 7, 8};
  ThreadPool pool("prepare", runs.size());
  for (uint32_t attempt = 1; attempt <= 20; ++attempt) {
    replace_file(study_.home / "in.txt", "first");
    WorkDirs dirs = work_dirs();
    ModelFiles& files = dirs.model_files();
    const protocol::Model first = files.model();
    files.hold_to(first, true);
    size_t approvals = 0;
    files.approve_with([&](bool /*has_changed*/) {
      if (files.model() != first) throw UserError("the model has changed");
      if (++approvals == 1 + runs.size() / 2) replace_file(study_.home / "in.txt", "the second");
      return "";
    });
    dirs.prepare({0, attempt});
    size_t refused = 0;
    for (auto& spec : side_by_side(pool, runs, [&](RunId run) {
           return dirs.prepare({run, attempt});
         })) {
      try {
        const std::filesystem::path given = spec.get().work_dir / "in.txt";
        EXPECT_EQ(read_file(given), "first");
      } catch (const StartRefused&) {
        ++refused;
      }
    }
    EXPECT_GT(refused, 0);
  }
}

TEST_F(WorkDirsTest, ANumberStaysANumberThoughAFileHasItsName) {
  for (const char* file : {"1", "2e3", "4/U", "2024/rain"}) replace_file(study_.home / file, "1");
  study_.runs.command = {"mpirun", "-np", "4", "x", "{q}", "--seed={run}", "--year", "2024"};
  const JobSpec spec = work_dirs().prepare({1, 1});
  EXPECT_THAT(command_of(spec),
              ElementsAre("mpirun", "-np", "4", "x", "2e3", "--seed=1", "--year", "2024"));
  EXPECT_FALSE(exists(spec.work_dir / "4/U"));
  for (const char* file : {"1", "2024/rain"}) EXPECT_TRUE(exists(spec.work_dir / file)) << file;
}

TEST_F(WorkDirsTest, AQuotedFolderIsBroughtThoughAWildcardFollowsIt) {
  for (const char* line : {"cp \"mesh\"/*.dat .", "cp -r \"mesh\"/* .", "cp -r 'mesh'/* ."}) {
    study_.runs.command = {"sh", "-c", line};
    EXPECT_TRUE(exists(work_dirs().prepare({0, 1}).work_dir / "mesh/a")) << line;
  }
}

TEST_F(WorkDirsTest, AFileThatIsFedIsEachRunsOwnAlthoughOneOfItsNameIsBesideTheStudyFile) {
  study_.runs.command = {"quorra", "feed",   "--field", "depth=./in.txt:H", "--",
                         "sh",     "in.txt", "--field", "bed=mesh"};
  const JobSpec spec = work_dirs().prepare({1, 1});
  EXPECT_EQ(command_of(spec)[6], "in.txt");
  EXPECT_FALSE(exists(spec.work_dir / "in.txt"));
  EXPECT_TRUE(exists(spec.work_dir / "mesh/a"));
}

TEST_F(WorkDirsTest, ATemplateFromAnotherFolderIsNamedAsItIsListed) {
  replace_file(folder_ / "case/deck", "{q}");
  for (const std::string& name : {std::string("../case"), (folder_ / "case").string()}) {
    study_.runs.templates = {name};
    study_.runs.command = {"sh", name + "/", "--in=" + name + "/deck", "{home}/../case"};
    EXPECT_THAT(command_of(work_dirs().prepare({0, 1})),
                ElementsAre("sh", "case/", "--in=case/deck", at_home("../case")));
  }
  study_.runs.command = {"sh", "-c", "./solver " + study_.runs.templates[0]};
  EXPECT_THROW(work_dirs().prepare({0, 1}), StartRefused);
}

TEST_F(WorkDirsTest, AShellLineThatBeginsWithATemplateIsNotTakenForOnePath) {
  replace_file(folder_ / "case/my deck", "{q}");
  const std::string name = folder_ / "case";
  study_.runs.templates = {name};
  study_.runs.command = {"sh", "-c", name + "/prepare && " + name + "/solve"};
  EXPECT_THROW(work_dirs().prepare({0, 1}), StartRefused);
  study_.runs.command = {"sh", name + "/my deck"};
  EXPECT_THAT(command_of(work_dirs().prepare({0, 1})), ElementsAre("sh", "case/my deck"));
}

TEST_F(WorkDirsTest, AScriptThatIsATemplateFromAnotherFolderIsNotSoughtOnThePath) {
  replace_file(folder_ / "run.sh", "{q}");
  study_.runs.templates = {"../run.sh"};
  study_.runs.command = {"env", "../run.sh"};
  EXPECT_THAT(command_of(work_dirs().prepare({0, 1})), ElementsAre("env", "./run.sh"));
}

TEST_F(WorkDirsTest, ParametersArriveByArgumentEnvironmentAndTemplate) {
  study_.runs.command = {"solver", "in.txt", "{q}/{run}/{attempt}"};
  study_.runs.environment = {{"INFLOW", "{q}"}};
  study_.runs.templates = {"in.txt", "mesh/", "solver"};
  const JobSpec spec = work_dirs().prepare({1, 4});
  EXPECT_THAT(command_of(spec), ElementsAre("./solver", "in.txt", "2e3/1/4"));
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

TEST_F(WorkDirsTest, ADiscardedAttemptLeavesNoCopiesHoweverFarItGot) {
  replace_file(study_.home / "mesh/large", std::string(50'000, 'x'));
  study_.runs.command = {"sh", "solver", "mesh"};
  WorkDirs dirs = work_dirs();
  dirs.prepare({0, 1});
  {
    const FileSizeLimit limit(40'000);
    EXPECT_THROW(dirs.prepare({1, 1}), StartRefused);
  }
  ASSERT_EQ(list_folder(folder_ / "study/launcher/trees").size(), 2);
  for (const RunId run : {0, 1}) {
    dirs.discard({run, 1});
    EXPECT_THAT(list_folder(dirs.work_dir({run, 1}).parent_path()), IsEmpty());
  }
  EXPECT_THAT(list_folder(folder_ / "study/launcher/trees"), IsEmpty());
  EXPECT_THAT(dirs.unreleased(), IsEmpty());
  EXPECT_TRUE(exists(dirs.prepare({1, 1}).work_dir / "mesh/large"));
}

TEST_F(WorkDirsTest, WhatWasNeverPreparedIsNotDiscarded) {
  WorkDirs dirs = work_dirs();
  replace_file(folder_ / "study/launcher/trees/0-1/mine", "");
  dirs.discard({0, 1});
  EXPECT_TRUE(exists(folder_ / "study/launcher/trees/0-1/mine"));
}

TEST_F(WorkDirsTest, ALogWithRoomForOnlyAPartOfALineGivesTheTrueReason) {
  Logs logs;
  make_folder(folder_ / "lists");
  const FileSizeLimit limit(4);
  errno = 0;
  EXPECT_THAT([&] { logs.append(folder_ / "lists", "1 terrain.tif"); },
              ::testing::Throws<FileError>(::testing::Property(&FileError::code, EFBIG)));
}

TEST_F(WorkDirsTest, ALaterJobIsNotLeftADeadEndOfTheLastOnes) {
  replace_file(folder_ / "unrelated/file", "");
  study_.runs.command = {"sh", "solver"};
  study_.runs.continue_codes = {75};
  const JobSpec first = work_dirs().prepare({0, 1});
  ASSERT_TRUE(is_symlink(first.work_dir / "../unrelated"));
  replace_file(first.log, "");
  replace_file(std::filesystem::path(first.environment.at(study::kRestartDirVariable)) / "state",
               "1");
  replace_file(folder_ / "study/launcher/mirrors/0-1", "");  // it is never synced
  replace_file(first.work_dir / (study::kNoteOfInputs + first.environment.at("QUORRA_CLAIM")), "");
  remove_all(folder_ / "unrelated");

  WorkDirs later = work_dirs();
  const JobSpec second = later.prepare({0, 2});
  EXPECT_EQ(second.environment.at(study::kRestartDirVariable),
            first.environment.at(study::kRestartDirVariable));
  EXPECT_EQ(second.work_dir, first.work_dir);
  EXPECT_FALSE(is_symlink(second.work_dir / "../unrelated"));
}

TEST_F(WorkDirsTest, OnlyTheEndOfALogIsQuoted) {
  study_.runs.command = {"solver"};
  replace_file(work_dirs().prepare({0, 1}).log, std::string(1 << 20, 'x') + "\none\n\ntwo\n");
  EXPECT_THAT(work_dirs().quote_log({0, 1}, 2), EndsWith("solver.log:\n    one\n    two"));
}

}  // namespace
}  // namespace quorra::launcher
