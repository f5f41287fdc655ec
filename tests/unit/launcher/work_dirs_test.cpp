#include "launcher/work_dirs.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/stat.h>

#include "platform/os/files.h"
#include "platform/os/process.h"
#include "study/directory/claim.h"
#include "study/directory/shared_inputs.h"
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

  // Whether a run may count after this script, which is given mesh, in.txt and a parameter.
  bool may_count_after(const std::string& script) {
    replace_file(study_.home / "job.sh", "set -e\n" + script);
    for (const auto& entry : std::filesystem::recursive_directory_iterator(study_.home)) {
      const timespec long_ago[] = {{.tv_sec = 1}, {.tv_sec = 1}};
      ::utimensat(AT_FDCWD, entry.path().c_str(), long_ago, 0);
    }
    study_.runs.command = {"sh", "job.sh", "mesh", "in.txt", "{q}"};
    const JobSpec spec = work_dirs().prepare({0, ++attempt_});
    const std::string job = "cd " + shell_line({spec.work_dir}) + " && " + shell_line(spec.command);
    EXPECT_EQ(std::system((job + " > output").c_str()), 0) << script;
    try {
      study::check_shared_inputs(spec.work_dir, study::claim_for(credentials_, 0, attempt_));
      return true;
    } catch (const UserError&) {
      return false;
    }
  }

  uint32_t attempt_ = 0;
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

TEST_F(WorkDirsTest, ANumberStaysANumberThoughAFileHasItsName) {
  for (const char* file : {"1", "2e3", "4/U", "2024/rain"}) replace_file(study_.home / file, "");
  study_.runs.command = {"mpirun", "-np", "4", "x", "{q}", "--seed={run}", "--year", "2024"};
  const JobSpec spec = work_dirs().prepare({1, 1});
  EXPECT_THAT(spec.command,
              ElementsAre("mpirun", "-np", "4", "x", "2e3", "--seed=1", "--year", "2024"));
  EXPECT_FALSE(exists(spec.work_dir / "4"));
  for (const char* file : {"1", "2024/rain"}) EXPECT_TRUE(exists(spec.work_dir / file)) << file;
}

TEST_F(WorkDirsTest, AShellLineFindsItsProgramButDoesNotOverwriteTheUsersFiles) {
  study_.runs.command = {"sh", "-c", "./solver -v >in.txt && ./solver > in.txt"};
  const JobSpec spec = work_dirs().prepare({1, 1});
  EXPECT_TRUE(is_executable(spec.work_dir / "solver"));
  EXPECT_FALSE(exists(spec.work_dir / "in.txt"));
}

TEST_F(WorkDirsTest, AQuotedFolderIsLinkedThoughAWildcardFollowsIt) {
  for (const char* line : {"cp \"mesh\"/*.dat .", "cp -r \"mesh\"/* .", "cp -r 'mesh'/* ."}) {
    study_.runs.command = {"sh", "-c", line};
    EXPECT_TRUE(exists(work_dirs().prepare({0, 1}).work_dir / "mesh/a")) << line;
  }
}

TEST_F(WorkDirsTest, AnInputThatAShellLineWritesIsEachRunsOwn) {
  const std::vector<std::pair<std::string, std::string>> lines_and_output = {
      {"echo {q} > deck && cat deck", "1.50\n"},
      {"echo {q}>./in.txt && cat $0", "1.50\n"},
      {"cat deck && echo {q} >deck", "old\n"},
      {"echo {q} >> deck && cat deck", "old\n1.50\n"},
      {"echo {q} | tee deck && cat deck", "1.50\n1.50\n"},
      {"./prepare {q} && cat deck", "1.50\n"}};
  replace_file(study_.home / "prepare", "echo $1 > deck", 0755);
  for (const auto& [line, output] : lines_and_output) {
    const auto inputs = {at_home("deck"), at_home("in.txt")};
    for (const std::string& input : inputs) replace_file(input, "old\n", 0644);
    study_.runs.command = {"sh", "-c", line, "in.txt"};
    const JobSpec spec = work_dirs().prepare({0, 1});
    const std::string job = "cd " + shell_line({spec.work_dir}) + " && " + shell_line(spec.command);
    ASSERT_EQ(std::system((job + " > output").c_str()), 0) << line;
    EXPECT_EQ(read_file(spec.work_dir / "output"), output) << line;
    for (const std::string& input : inputs) EXPECT_EQ(read_file(input), "old\n") << line;
  }
}

TEST_F(WorkDirsTest, AShellLineMayNotWriteItsInputInAFolderThatTheRunsShare) {
  for (const char* line : {"echo {q} > mesh/a && cat mesh/a", "echo {q} > mesh/b && ./solver mesh/",
                           "cd mesh && echo {q} > b && cat b"}) {
    study_.runs.command = {"sh", "-c", line};
    study_.runs.templates = {};
    EXPECT_THROW(work_dirs().prepare({0, 1}), StartRefused) << line;
    study_.runs.templates = {"mesh"};
    EXPECT_NO_THROW(work_dirs().prepare({0, 1})) << line;
  }
}

TEST_F(WorkDirsTest, AShellLineMayNotTakeALinkForItsOwnCopyOfTheCase) {
  for (const char* line :
       {"cp -r mesh run-{run} && cd run-{run}", "true; cp -av mesh here >log", "rsync -a mesh here",
        "sed -i 's|Q|{q}|;s/R/1/' mesh/a && ./solver", "cd mesh && sed -i.old s/Q/{q}/ a"}) {
    study_.runs.command = {"sh", "-c", line};
    study_.runs.templates = {};
    EXPECT_THROW(work_dirs().prepare({0, 1}), StartRefused) << line;
    study_.runs.templates = {"mesh"};
    EXPECT_NO_THROW(work_dirs().prepare({0, 1})) << line;
  }
  study_.runs.templates = {};
  for (const char* line :
       {"cp -r {home}/mesh here", "cp -r mesh/ mesh/. mesh/a here", "cp -rL mesh here",
        "cp -r out-{run} mesh 2>/dev/null; ls", "cp solver here", "cd mesh && ls 2>&1 || exit 1",
        "./solver 2> mesh/errors && ./solver mesh", "./solver >> mesh/log && cp out-{run} mesh/",
        "sed s/Q/{q}/ mesh/a > a", "sed -i s/Q/{q}/ in.txt",
        "ls mesh; cd mesh; cd ..; sed -i s/Q/{q}/ in.txt",
        "(cd mesh && ls); sed -i s/Q/{q}/ in.txt; echo {q} > deck; cat deck"}) {
    study_.runs.command = {"sh", "-c", line};
    EXPECT_NO_THROW(work_dirs().prepare({0, 1})) << line;
  }
}

TEST_F(WorkDirsTest, NorMayItsScript) {
  const auto prepare = [&](const std::string& script, const char* argument) {
    replace_file(study_.home / "job", "#!/bin/sh -e\n# It's a job.\n" + script, 0755);
    study_.runs.command = {"./job", "{q}", argument};
    work_dirs().prepare({0, 1});
  };
  for (const char* copy :
       {"cp -r \"$2\" work", "at=\"${2}\"\ncp -a \\\n $at work", "pushd /tmp; popd\ncp -r $2 work",
        "pushd /tmp\nls\npopd\ncp -r $2 work", "echo \"shift it\"\ncp -r $2 work"}) {
    EXPECT_THROW(prepare(copy, "mesh"), StartRefused) << copy;
    EXPECT_NO_THROW(prepare(copy, "{home}/mesh")) << copy;
  }
  EXPECT_NO_THROW(prepare("# cp -r $2 work\ncp -r $2/. $2x work\ncd ..; cp -r $2 work", "mesh"));
  EXPECT_NO_THROW(
      prepare("pushd /tmp\ncp -r $2 work\npopd\nif :; then shift; fi\ncp -r $2 work", "mesh"));
  study_.runs.links = {"mesh"};
  EXPECT_THROW(prepare("cp -r mesh work", "-v"), StartRefused);
}

TEST_F(WorkDirsTest, ARunWhoseScriptRewritesASharedInputCannotCount) {
  for (const char* file : {"mesh/0/U", "mesh/fort.15", "mesh/deep/deck"})
    replace_file(study_.home / file, "Q");
  replace_file(study_.home / "mesh/empty", "");
  for (int at = 0; at < 600; ++at)
    create_empty_file(study_.home / "mesh" / std::string(1 + at % 200, 'x' + at / 200));
  for (const char* script :
       {"echo $3 | tee $2; cat $2", "sed -i s/Q/$3/ $1/0/U", "sed -i s/Q/$3/ $1/0/U",
        "echo $3 > $1/fort.15; cat $1/f*", "echo $3 > $1/empty; cat $1/empty",
        "ln -s $1 own; sed -i s/Q/$3/ own/deep/deck",
        "echo $3 > $1/new; touch -a -d tomorrow $1/new"}) {
    EXPECT_FALSE(may_count_after(script)) << script;
  }
}

TEST_F(WorkDirsTest, NorCanOneWhoseScriptGoesToItsOwnFolderToWriteItsInput) {
  replace_file(study_.home / "deck", "old");
  for (const std::string go : {"cd \"${0%/*}\"", "here=$(dirname $0)\ncd \"$here\""}) {
    EXPECT_FALSE(may_count_after(go + "\necho $3 > deck; cat deck")) << go;
    EXPECT_TRUE(may_count_after(go + "\necho $3 > deck-$3; cat deck deck-$3")) << go;
  }
  EXPECT_TRUE(may_count_after("here=$(cd ${0%/*} && pwd)\necho 1 > $here/deck; cat $here/deck"));
  EXPECT_TRUE(may_count_after("readonly at=$(cd ${0%/*} && pwd)\necho 1 > $at/deck; cat $at/deck"));
}

TEST_F(WorkDirsTest, ButItMayAppendToSharedFilesAndKeepItsOwnBesideThem) {
  for (const char* file : {"mesh/run-0.csv", "mesh/0/out.csv", "mesh/wet.csv", "mesh/solver.log"})
    replace_file(study_.home / file, "from a trial");
  study_.design.given = study::parse_csv("q\nwet\ndry\n", "table");
  for (const char* script :
       {"cat $1/a $2", "echo $3 >> $2; cat $2", "echo $3 > $1/solver.log; cat $1/solver.log",
        "echo $3 >> $1/all.csv; touch -a -d tomorrow $1/all.csv", "touch $1/done", "touch $1/done",
        "for f in run-$((0)).csv $((0))/out.csv $3.csv; do echo > $1/$f; cat $1/$f; done",
        "sed -i s/set/set/ $0"}) {
    EXPECT_TRUE(may_count_after(script)) << script;
  }
  study_.runs.templates = {"mesh", "in.txt"};
  EXPECT_TRUE(may_count_after("sed -i s/q/$3/ $1/a $2"));
}

TEST_F(WorkDirsTest, NeitherAnotherRunsFolderNorWhatIsNamedFromHomeIsASharedInput) {
  replace_file(study_.home / "model.py", "open('speed', 'w').write(h ** (2/3))");
  for (const char* file : {"mesh/runs.db", "mesh/2/README", "mesh/progress.json", "tally/all"})
    replace_file(study_.home / file, "old");
  study_.runs.command = {"python3", "model.py", "mesh/{run}", "mesh", "{home}/mesh/runs.db"};
  study_.runs.links = {"{home}/tally"};
  WorkDirs launcher = work_dirs();
  const auto expect_to_count_after_writing = [&](const char* name) {
    const JobSpec spec = launcher.prepare({0, ++attempt_});
    replace_file(study_.home / name, std::to_string(attempt_));
    const timespec tomorrow[] = {{.tv_sec = std::time(nullptr) + 86400 + attempt_},
                                 {.tv_sec = attempt_}};
    ::utimensat(AT_FDCWD, at_home(name).c_str(), tomorrow, 0);
    EXPECT_NO_THROW(
        study::check_shared_inputs(spec.work_dir, study::claim_for(credentials_, 0, attempt_)))
        << name;
  };
  for (const char* name : {"mesh/runs.db", "tally/all", "mesh/progress.json", "mesh/2/speed",
                           "mesh/run.AbCdEf/restart", "mesh/run.AbCdEf/restart"})
    expect_to_count_after_writing(name);
}

TEST_F(WorkDirsTest, ScriptsLargeFilesAndFoldersOfTheRunsResultsStayWhereTheyAre) {
  replace_file(study_.home / "gpu", "", 0644);
  replace_file(study_.home / "model.py", "import neighbour", 0644);
  replace_file(study_.home / "terrain", std::string(2 << 20, 'x'), 0644);
  study_.runs.command = {"sh", "-c",
                         "ls mesh; flock -w 9 gpu python3 model.py terrain 2> mesh/log > "
                         "mesh/{run} && cat mesh/{run}"};
  const JobSpec spec = work_dirs().prepare({0, 1});
  for (const char* name : {"model.py", "terrain", "mesh", "gpu"})
    EXPECT_TRUE(is_symlink(spec.work_dir / name)) << name;
}

TEST_F(WorkDirsTest, AFileThatIsFedIsEachRunsOwnAlthoughOneOfItsNameIsBesideTheStudyFile) {
  study_.runs.command = {"quorra", "feed",   "--field", "depth=./in.txt:H", "--",
                         "sh",     "in.txt", "--field", "bed=mesh"};
  const JobSpec spec = work_dirs().prepare({1, 1});
  EXPECT_EQ(spec.command[6], "in.txt");
  EXPECT_FALSE(exists(spec.work_dir / "in.txt"));
  EXPECT_TRUE(exists(spec.work_dir / "mesh/a"));
}

TEST_F(WorkDirsTest, ATemplateFromAnotherFolderIsNamedAsItIsListed) {
  replace_file(folder_ / "case/deck", "{q}");
  for (const std::string& name : {std::string("../case"), (folder_ / "case").string()}) {
    study_.runs.templates = {name};
    study_.runs.command = {"sh", name + "/", "--in=" + name + "/deck", "{home}/../case"};
    EXPECT_THAT(work_dirs().prepare({0, 1}).command,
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
  EXPECT_THAT(work_dirs().prepare({0, 1}).command, ElementsAre("sh", "case/my deck"));
}

TEST_F(WorkDirsTest, AScriptThatIsATemplateFromAnotherFolderIsNotSoughtOnThePath) {
  replace_file(folder_ / "run.sh", "{q}");
  study_.runs.templates = {"../run.sh"};
  study_.runs.command = {"env", "../run.sh"};
  EXPECT_THAT(work_dirs().prepare({0, 1}).command, ElementsAre("env", "./run.sh"));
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
