// Each attempt's files are its own. The jobs here are real shells, which take turns.
#include <fcntl.h>
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <sys/resource.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "launcher/files/work_dirs.h"
#include "platform/os/files.h"
#include "platform/os/process.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::Not;
using Command = std::vector<std::string>;

constexpr uintmax_t kLarge = 65 << 20;

class MirrorTest : public testing::Test {
 protected:
  MirrorTest() {
    study_.home = home_;
    study_.design.given = study::parse_csv("q\nA\nB\nC\n", "table");
    for (const char* file : {"deck", "case/deck", "case/0/U", "common/deck", "../above/deck"})
      write(file, "Q\n");
  }

  void write(const std::string& name, const std::string& text) const {
    replace_file((home_ / name).lexically_normal(), text, 0755);
    fs::last_write_time(home_ / name, fs::file_time_type::clock::now() - std::chrono::hours(1));
  }
  void write_large(const std::string& name, uintmax_t size = kLarge) const {
    write(name, "Q\n");
    fs::resize_file(home_ / name, size);
    fs::last_write_time(home_ / name, fs::file_time_type::clock::now() - std::chrono::hours(1));
  }
  // A new launcher.
  void launch(const Command& command) {
    study_.runs.command = command;
    launcher_.reset();
    launcher_ = std::make_unique<WorkDirs>(study_, dir_, Credentials{.secret = secret_}, 3);
  }
  // A new study, even though its directory has the old one's name.
  void begin_study(const std::string& name, const Command& command) {
    launcher_.reset();
    fs::remove_all(dir_);
    secret_ += '+';
    study_.name = name;
    launch(command);
  }
  std::string run_all() {
    for (RunId run = 0; run < 3; ++run) {
      output_of(prepare(run));
      count(run);
    }
    return launcher_->conclude(true);
  }
  JobSpec prepare(RunId run) { return launcher_->prepare({run, ++attempts_[run]}); }
  static std::string output_of(JobSpec spec) {
    if (std::ranges::count(spec.command, std::string("--watch-job")) > 0)
      spec.command.erase(spec.command.begin(), spec.command.begin() + 2);
    const std::string job = "cd " + shell_line({spec.work_dir}) + " && " + shell_line(spec.command);
    EXPECT_EQ(std::system((job + " > solver.log").c_str()), 0) << job;
    return read_file(spec.log).value_or("");
  }
  static void open_dead_ends_of(const JobSpec& spec) {
    const uint32_t claim = std::stoul(spec.environment.at("QUORRA_CLAIM"));
    study::open_dead_ends(spec.work_dir, study::uncopied_inputs_of(spec.work_dir, claim));
  }
  fs::path tree_of(RunId run) {
    return dir_ / fmt::format("launcher/trees/{}-{}", run, attempts_[run]);
  }
  std::string count(RunId run) {
    launcher_->release({run, attempts_[run]}, true);
    return launcher_->conclude(false);
  }
  std::map<fs::path, std::string> users_files() const {
    std::map<fs::path, std::string> files;
    for (const auto& entry : fs::recursive_directory_iterator(home_.parent_path())) {
      if (entry.path().native().find("/.quorra-results") == std::string::npos)
        files[entry] = entry.is_regular_file() ? *read_file(entry) : "";
    }
    return files;
  }
  // Two runs print this with their own parameter for {}, and the user's files stay as they were.
  void expect_own(const Command& command, const std::string& output) {
    SCOPED_TRACE(shell_line(command));
    const auto before = users_files();
    launch(command);
    const JobSpec first = prepare(0), second = prepare(1);
    EXPECT_EQ(output_of(first), fmt::format(fmt::runtime(output), "A"));
    EXPECT_EQ(output_of(second), fmt::format(fmt::runtime(output), "B"));
    for (const RunId run : {0, 1})
      EXPECT_EQ(launcher_->changed_input({run, attempts_[run]}), std::nullopt);
    EXPECT_EQ(users_files(), before);
  }

  // What stops the study, once a run has twice used something in the study file's folder.
  std::string refusal_of(const Command& command) {
    launch(command);
    for (int attempt = 0; attempt < 2; ++attempt) {
      output_of(prepare(0));
      EXPECT_TRUE(launcher_->changed_input({0, attempts_[0]}));
    }
    try {
      prepare(0);
    } catch (const StartRefused& refusal) {
      if (refusal.lasting) return refusal.what();
    }
    return "";
  }

  const ScratchDirectory scratch_;
  // So deep that no script can reach what others have left in /tmp.
  const fs::path home_ = scratch_.path / "site/user/project/home";
  const fs::path dir_ = scratch_.path / "study";
  study::Study study_;
  std::string secret_ = "secret";
  std::unique_ptr<WorkDirs> launcher_;
  std::map<RunId, uint32_t> attempts_;
};

TEST_F(MirrorTest, WhateverAShellLineDoesToItsInputsIsItsOwn) {
  write("prepare", "echo $1 >> deck");
  for (const char* line :
       {"echo {q} >> deck; cat deck", "echo {q}>>./case/deck; cat case/deck",
        "./prepare {q} && cat deck", "echo {q} | tee -a case/0/U >/dev/null; cat case/0/U",
        "cd case && sed -i '$a{q}' 0/U && cat 0/U",
        "ln -s case own; echo {q} >> own/0/U; cat o*/0/U",
        "cp -r case a; cp -a case b; echo {q} >> a/deck; echo X >> b/deck; cat a/deck",
        "cd case; echo {q} >> ../common/deck; cat ../common/deck",
        "test -d case; echo Q > case/new; echo {q} >> case/new; cat case/new"}) {
    expect_own({"sh", "-c", line}, "Q\n{}\n");
  }
  expect_own({"sh", "-c", "echo {q} > ./deck && cat $0", "deck"}, "{}\n");
  expect_own({"sh", "-c", "cat deck && echo {q} > deck"}, "Q\n");
}

TEST_F(MirrorTest, SoIsWhateverAScriptIsGiven) {
  write("job.sh", R"(for f in "$2" "$2/deck"; do [ -f "$f" ] && f=$PWD/$f && cd .. && )"
                  R"(echo $1 >> "$f" && cat "$f"; done; :)");
  write("my case/my deck", "Q\n");
  for (const char* path : {"deck", "case/0/U", "../above", "../above/deck", "my case/my deck"})
    expect_own({"sh", "job.sh", "{q}", path}, "Q\n{}\n");
  write("job.sh", R"(cp -r "$2" own; echo $1 >> "own/my deck"; cat own/my*)");
  expect_own({"sh", "job.sh", "{q}", "my case"}, "Q\n{}\n");
  write("job.sh", R"(echo $1 > "$2"; cat dec?)");
  expect_own({"sh", "job.sh", "{q}", "deck"}, "{}\n");
  write("job.sh", "echo $1 >> above/deck; echo $1 >> case/deck; cat case/deck");
  study_.runs.links = {"case", home_.parent_path() / "above"};
  expect_own({"sh", "job.sh", "{q}"}, "Q\n{}\n");
}

TEST_F(MirrorTest, AndWhateverItFindsBesideItself) {
  write("Allrun", "#!/bin/sh\ncd \"${0%/*}\"; echo $1 >> case/0/U; cat case/0/U");
  EXPECT_THAT(refusal_of({"sh", "-c", "./Allrun {q} 2>&1; :"}),
              HasSubstr(R"(links = ["case","common","deck"])"));
  study_.runs.links = {"case", "common", "deck"};
  expect_own({"./Allrun", "{q}"}, "Q\n{}\n");
  write("case/Allrun", "#!/bin/sh\ncd \"${0%/*}\"; echo $1 >> ../common/deck; cat ../common/deck");
  expect_own({"case/Allrun", "{q}"}, "Q\n{}\n");
  expect_own({"sh", "-c", "case/Allrun {q}"}, "Q\n{}\n");
  write("helper.py", "from pathlib import Path\ndeck = Path(__file__).with_name('deck')");
  write("job.py",
        "import sys; from helper import deck\nprint(sys.argv[1], file=deck.open('a'), flush=True)\n"
        "print(deck.read_text(), end='')");
  fs::create_symlink("../job.py", home_ / "common/linked.py");
  expect_own({"/usr/bin/python3", "job.py", "{q}"}, "Q\n{}\n");
  expect_own({"/usr/bin/python3", "common/linked.py", "{q}"}, "Q\n{}\n");
  expect_own({"sh", "-c", "/usr/bin/python3 job.py {q}"}, "Q\n{}\n");
}

TEST_F(MirrorTest, AScriptFindsItsFilledTemplatesAndWhatIsAboveItsFolder) {
  write("case/deck", "{q}\n");
  write("Allrun", "#!/bin/sh\ncd \"${0%/*}\"; cat ../above/deck case/deck");
  study_.runs.templates = {"case"};
  expect_own({"./Allrun"}, "Q\n{}\n");
}

TEST_F(MirrorTest, LinksAmongTheInputsLeadToTheAttemptsOwnFiles) {
  fs::create_symlink(home_ / "case/deck", home_ / "case/0/inner");
  fs::create_symlink("../../above", home_ / "case/outer");
  fs::create_symlink("../deck", home_ / "case/file");
  fs::create_symlink("..", home_ / "case/0/back");
  fs::create_symlink("absent", home_ / "case/dangling");
  for (const char* line :
       {"echo {q} >> case/0/inner; cat case/0/back/deck",
        "cd case; echo {q} >> outer/deck; cat outer/deck", "cd case; echo {q} >> file; cat file"}) {
    expect_own({"sh", "-c", line}, "Q\n{}\n");
  }
}

TEST_F(MirrorTest, CopiesKeepTheirTimesSoThatMakeDoesNotTakeThemForNew) {
  write_large("case/terrain");
  launch({"solver", "case"});
  const JobSpec spec = prepare(0);
  for (const char* name : {"case/deck", "case/terrain"})
    EXPECT_EQ(fs::last_write_time(spec.work_dir / name), fs::last_write_time(home_ / name));
}

TEST_F(MirrorTest, ACrowdInACommonFolderCostsAnAttemptOneLink) {
  const fs::path common = scratch_.path / "site";
  fs::permissions(common, fs::perms::sticky_bit, fs::perm_options::add);
  for (int other = 0; other < 100; ++other) fs::create_directory(common / std::to_string(other));
  launch({"true"});
  EXPECT_EQ(output_of({.command = {"stat", "-c%h", "../../../7"},
                       .work_dir = prepare(0).work_dir,
                       .log = dir_ / "runs/0/1/solver.log"}),
            "100\n");
}

TEST_F(MirrorTest, WhatIsNamedFromHomeAndALockAreShared) {
  write("gpu", "");
  study_.runs.links = {"{home}/common"};
  launch({"sh", "-c", "flock -w 9 gpu echo {q} | tee -a {home}/deck >> common/deck"});
  output_of(prepare(0));
  const JobSpec spec = prepare(1);
  output_of(spec);
  EXPECT_TRUE(is_same_file(spec.work_dir / "gpu", home_ / "gpu"));
  for (const char* name : {"deck", "common/deck"}) EXPECT_EQ(read_file(home_ / name), "Q\nA\nB\n");
}

TEST_F(MirrorTest, OnlyACountedRunsNewFilesReachTheOriginalFolderAndNoneIsLost) {
  for (const bool removes : {false, true}) {
    study_.runs.remove_work_dirs = removes;
    const std::string folder = removes ? "common" : "case";
    launch({"sh", "-c",
            "cd " + folder + "; mkdir new; echo {q} | tee -a new/{run} last deck; rm -rf 0"});
    const std::vector specs = {prepare(0), prepare(1), prepare(2)};
    for (const JobSpec& spec : specs) output_of(spec);
    launcher_->release({2, attempts_[2]}, false);
    count(0);
    EXPECT_THAT(count(1), HasSubstr("Run 0 and 1 more wrote files that stay"));
    EXPECT_EQ(read_file(home_ / folder / "new/0"), "A\n");
    EXPECT_EQ(read_file(home_ / folder / "new/1"), "B\n");
    EXPECT_FALSE(exists(home_ / folder / "new/2"));
    EXPECT_EQ(read_file(home_ / folder / "last"), "A\n");
    EXPECT_EQ(read_file(home_ / folder / "deck"), "Q\n");
    EXPECT_EQ(read_file(home_ / "case/0/U"), "Q\n");
    EXPECT_EQ(read_file(specs[1].work_dir / folder / "last"), "B\n");
    EXPECT_EQ(read_file(specs[1].work_dir / folder / "deck"), "Q\nB\n");
    EXPECT_EQ(exists(specs[1].log), !removes);
    EXPECT_TRUE(launcher_->unreleased().empty());
  }
}

TEST_F(MirrorTest, NoRunIsGivenAnothersResultEvenByALaterLauncher) {
  write("job.sh", "mkdir $2/100 && echo $1 | tee -a $3 >> ${0%/*}/beside; cat $3 ${0%/*}/beside");
  study_.runs.links = {"."};
  for (RunId run = 0; run < 3; ++run) {
    if (run != 1) launch({"sh", "./job.sh", "{q}", "case", "case/params"});
    EXPECT_EQ(output_of(prepare(run)), fmt::format("{0}\n{0}\n", char('A' + run)));
    count(run);
    EXPECT_EQ(read_file(home_ / "beside"), "A\n");
  }
}

TEST_F(MirrorTest, NorIsARunOfAStudyWithTheSameNameFileOrCommand) {
  const auto seen_by = [&](const std::string& name, const std::string& comment) {
    begin_study(name, {"sh", "job.sh", "case", comment});
    return output_of(prepare(0));
  };
  write("job.sh", "echo case/*/* case/n*; mkdir -p case/9; echo A | tee case/9/U > case/new");
  write("study.toml", study_.text = "first");
  seen_by("trial", "x");
  count(0);
  const std::string clean = "case/0/U case/n*\n", all = "case/0/U case/9/U case/new\n";
  write("study.toml", study_.text = "second");
  EXPECT_EQ(seen_by("other", "y"), clean);
  write("other.toml", study_.text = "third");
  EXPECT_EQ(seen_by("trial", "y"), clean);
  EXPECT_EQ(seen_by("other", "x"), clean);
  EXPECT_THAT(count(1), HasSubstr("an earlier study's result"));
  begin_study("other", {});
  EXPECT_THAT(refusal_of({"sh", "-c", "cat case/new 2>&1; :"}), HasSubstr("another study"));
  study_.runs.links = {"case/9", "case/new"};
  EXPECT_EQ(seen_by("other", "y"), all);
  study_.runs.links = {};
  write("case/new", "mine\n");
  write("case/9/mine", "");
  EXPECT_EQ(seen_by("trial", "x"), "case/0/U case/9/mine case/new\n");
}

TEST_F(MirrorTest, ALaterStudysResultsReplaceAnEarlierOnes) {
  write("job.sh", "cd $1; mkdir -p out; echo $2 | tee -a out/$QUORRA_RUN >> $QUORRA_RUN.txt");
  for (const std::string study : {"first", "second", "third"}) {
    begin_study("trial", {"sh", "-c", "QUORRA_RUN={run} sh job.sh common " + study});
    EXPECT_THAT(run_all(), Not(HasSubstr("stay")));
    for (const char* name : {"common/0.txt", "common/2.txt", "common/out/1"})
      EXPECT_EQ(read_file(home_ / name), study + '\n');
  }
}

TEST_F(MirrorTest, TwoLaunchersThatReplaceTheSameResultsLoseNone) {
  const Command command = {"sh", "-c", "cd common; for n in $(seq 200); do echo {q} >> $n; done"};
  begin_study("trial", command);
  output_of(prepare(2));
  count(2);
  begin_study("trial", command);
  WorkDirs other(study_, dir_, Credentials{.secret = secret_}, 3);
  const JobSpec ours = prepare(0), theirs = other.prepare({1, 1});
  for (const JobSpec& spec : {ours, theirs}) output_of(spec);
  other.release({1, 1}, true);
  count(0);
  other.conclude(false);
  for (int number = 1; number <= 200; ++number) {
    const std::string name = fmt::format("common/{}", number), moved = *read_file(home_ / name);
    EXPECT_EQ(read_file((moved == "A\n" ? theirs : ours).work_dir / name),
              moved == "A\n" ? "B\n" : "A\n");
    EXPECT_NE(moved, "C\n");
  }
}

TEST_F(MirrorTest, NoLaterRunOrStudyReadsWhatARunWroteToItsNumberedInput) {
  for (const char* name : {"case/in0", "case/in1", "case/in2"}) write(name, "Q\n");
  const auto before = users_files();
  for (int study = 0; study < 2; ++study) {
    begin_study("trial", {"sh", "-c", "cd case; echo {q} >> in{run}; cat in*"});
    EXPECT_EQ(output_of(prepare(0)), "Q\nA\nQ\nQ\n");
    EXPECT_THAT(run_all(), HasSubstr("wrote files that stay"));
    launch(Command(study_.runs.command));  // as when it is extended
    EXPECT_EQ(output_of(prepare(2)), "Q\nQ\nQ\nC\n");
  }
  EXPECT_EQ(users_files(), before);
}

TEST_F(MirrorTest, NoInputIsReplacedThatHappensToHaveARunsNumber) {
  for (const char* name : {"case/mesh0", "case/mesh1", "case/mesh2"}) write(name, "Q\n");
  const auto before = users_files();
  for (const char* line : {"tee case/mesh{run}", "tee case/0/U case/mesh*",
                           "tee case/mesh$(({run} % 2))", "tee case/mesh$((2 - {run}))"}) {
    begin_study("trial", {"sh", "-c", std::string("test -d case; echo {q} | ") + line});
    EXPECT_THAT(run_all(), HasSubstr("wrote files that stay"));
    EXPECT_EQ(users_files(), before) << line;
  }
}

TEST_F(MirrorTest, ACollectionThatIsDoneAgainTakesNothingOfTheUsers) {
  launch({"sh", "-c", "echo {q} > case/new-{run}; rm -r common; ln -s {home}/common .; cat deck"});
  const JobSpec spec = prepare(0);
  output_of(spec);
  auto expected = users_files();
  expected[home_ / "case/new-0"] = "A\n";
  const std::string record = *read_file(dir_ / "launcher/mirrors/0-1");
  for (int again = 0; again < 2; ++again) {
    replace_file(dir_ / "launcher/mirrors/0-1", record);
    launch(study_.runs.command);
    EXPECT_THAT(launcher_->unreleased(), ::testing::ElementsAre(JobId{0, 1}));
    EXPECT_THAT(count(0), HasSubstr("stay in the work directory, such as " +
                                    (dir_ / "runs/0/1/common.").native()));
    EXPECT_EQ(users_files(), expected);
    EXPECT_FALSE(exists(symlink_status(spec.work_dir / "case")));
    EXPECT_FALSE(exists(symlink_status(spec.work_dir / "deck"))) << "the copies take no room";
  }
}

TEST_F(MirrorTest, NorDoTwoThatAreDoneAtOnce) {
  for (int file = 0; file < 300; ++file) std::ofstream(home_ / "case" / std::to_string(file + 1));
  const auto before = users_files();
  launch({"solver", "case"});
  for (int turn = 0; turn < 20; ++turn) {
    prepare(0);
    for (int other = 0; other < 7; ++other) launcher_->release({0, attempts_[0]}, true);
    count(0);
    ASSERT_EQ(users_files(), before);
  }
}

TEST_F(MirrorTest, ResultsReachAFolderOnAnotherFileSystem) {
  const fs::path elsewhere = "/dev/shm" / scratch_.path.filename();
  ASSERT_TRUE(fs::create_directory(elsewhere));
  fs::create_symlink(elsewhere, home_ / "results");
  launch({"sh", "-c", "cd results; echo {q} | tee {run} > last"});
  for (RunId run = 0; run < 2; ++run) {
    output_of(prepare(run));
    count(run);
  }
  const std::map<std::string, std::string> files = {{"0", "new\n"}, {"1", "B\n"}, {"last", "A\n"}};
  begin_study("", {"sh", "-c", "cd results; echo *; echo new > 0"});
  EXPECT_EQ(output_of(prepare(0)), "*\n");
  count(0);
  fs::remove_all(elsewhere / ".quorra-results");
  EXPECT_EQ(read_folder(elsewhere), files);
  EXPECT_EQ(list_folder(elsewhere).size(), 3);
  fs::remove_all(elsewhere);
}

TEST_F(MirrorTest, AResultThatDoesNotFitThereStaysWholeAndLeavesNoPart) {
  const fs::path elsewhere = "/dev/shm" / scratch_.path.filename();
  ASSERT_TRUE(fs::create_directory(elsewhere));
  fs::create_symlink(elsewhere, home_ / "results");
  launch({"sh", "-c", "cd results; head -c 2000000 /dev/zero > {run}"});
  const JobSpec spec = prepare(0);
  output_of(spec);
  rlimit usual = {};
  ::getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit low = {1000000, usual.rlim_max};
  const auto handler = std::signal(SIGXFSZ, SIG_IGN);
  ::setrlimit(RLIMIT_FSIZE, &low);
  count(0);
  EXPECT_THAT(launcher_->uncollected(), HasSubstr("Run 0 counted, but left results"));
  ::setrlimit(RLIMIT_FSIZE, &usual);
  std::signal(SIGXFSZ, handler);
  EXPECT_EQ(file_size(dir_ / "launcher/trees/0-1" / elsewhere.relative_path() / "0"), 2000000);
  fs::remove_all(elsewhere / ".quorra-results");
  EXPECT_TRUE(fs::is_empty(elsewhere));
  fs::remove_all(elsewhere);
}

TEST_F(MirrorTest, TwoNamesOfOneInputAreOneFileInEveryAttempt) {
  fs::create_hard_link(home_ / "deck", home_ / "case/twin");
  study_.runs.links = {"deck", "case"};
  const auto before = users_files();
  launch({"sh", "-c", "[ {q} = A ] || echo {q} >> deck; cat case/twin"});
  for (const auto& [run, output] : {std::pair(0, "Q\n"), {1, "Q\nB\n"}, {2, "Q\nC\n"}}) {
    EXPECT_EQ(output_of(prepare(run)), output);
    count(run);
  }
  EXPECT_EQ(users_files(), before);
}

TEST_F(MirrorTest, AFileBesideALinkThatTheCommandNamesIsNotMissedUnseen) {
  fs::create_symlink(home_ / "deck", home_ / "../above/link");
  launch({"sh", "-c", "cat $0; cat $(dirname $0)/$(echo kced | rev) || true", "../above/link"});
  output_of(prepare(0));
  EXPECT_TRUE(launcher_->changed_input({0, 1}));
  EXPECT_EQ(output_of(prepare(0)), "Q\nQ\n");
}

TEST_F(MirrorTest, AnInputOfAnySizeIsAnOrdinaryFileOfEachAttemptsOwn) {
  for (const uintmax_t size : {kLarge, uintmax_t{17} << 30}) {
    write_large("case/terrain", size);
    launch({"sh", "-c",
            "find case -name terrain -type f -links 1 -size +64M; head -c2 case/terrain; echo {q} "
            "| dd of=case/terrain conv=notrunc status=none; head -c2 case/terrain"});
    const JobSpec first = prepare(0), second = prepare(1);
    EXPECT_EQ(output_of(first), "case/terrain\nQ\nA\n");
    EXPECT_EQ(output_of(second), "case/terrain\nQ\nB\n");
    EXPECT_EQ(fs::file_size(first.work_dir / "case/terrain"), size);
    for (const RunId run : {0, 1}) EXPECT_FALSE(launcher_->changed_input({run, attempts_[run]}));
    EXPECT_EQ(start_of(home_ / "case/terrain", 2), "Q\n");
  }
}

TEST_F(MirrorTest, ALargeCopyIsHandedOnOnlyIfNothingHasTouchedIt) {
  write_large("case/terrain", 2 << 20);
  const std::string undone =
      "touch -r case/terrain t; echo A | dd of=case/terrain conv=notrunc status=none; touch -r t "
      "case/terrain";
  for (const std::string& use : {std::string(":"), std::string("chmod 400 case/terrain"), undone}) {
    begin_study("trial", {"sh", "-c", "head -c2 case/terrain; stat -c %a case/terrain; " + use});
    const JobSpec first = prepare(0);
    const Descriptor held(::open((first.work_dir / "case/terrain").c_str(), O_RDONLY));
    std::this_thread::sleep_for(std::chrono::milliseconds(20));  // a tick of the files' clock
    output_of(first);
    count(0);
    const JobSpec second = prepare(1);
    EXPECT_EQ(fs::equivalent(fmt::format("/proc/self/fd/{}", held.get()),
                             second.work_dir / "case/terrain"),
              use == ":");
    EXPECT_EQ(output_of(second), "Q\n755\n");
  }
}

TEST_F(MirrorTest, CopiesThatWouldFillTheDiskAreRefusedUntilTheFileIsShared) {
  write("case/terrain", std::string(kLarge, 'Q'));
  study_.runs.count = study_.runs.concurrency = 1 << 30;
  launch({"head", "-c1", "case/terrain"});
  EXPECT_THAT([&] { prepare(0); },
              ::testing::ThrowsMessage<StartRefused>(HasSubstr("{home}/PATH in runs.links")));
  study_.runs.count = 3;
  study_.runs.links = {"{home}/case/terrain"};
  launch({"head", "-c1", "case/terrain"});
  const JobSpec spec = prepare(0);
  EXPECT_TRUE(is_same_file(spec.work_dir / "case/terrain", home_ / "case/terrain"));
  EXPECT_EQ(output_of(spec), "Q");
}

// All that a run could see in it, but for Quorra's own notes.
std::string contents_of(const fs::path& top) {
  const std::string line = fmt::format(
      "cd {} && find . -name '.quorra-[!w]*' -prune -o ! -name '.uncopied*' ! -name solver.log "
      "\\( -type f -printf '%p %m %n %s %T@ ' -exec cksum {{}} ';' -o -printf '%p %y %m\\n' \\) | "
      "sort",
      shell_line({top}));
  return run_tool({"/bin/sh", "-c", line}, own_environment(), std::chrono::minutes(1)).output;
}

TEST_F(MirrorTest, ATreeThatIsHandedOnIsLikeANewOneWhateverItsLastRunDid) {
  write("../other/deck", "Q\n");
  write("../note", "Q\n");
  study_.runs.links = {"case", "../above"};
  for (const char* deed :
       {":", "echo A >> case/deck; echo A >> ../above/deck", "rm -r case/0 common ../above/deck",
        "mkdir -p new/er; touch prepared ../../prepared", "mv case/0 case/1; mv case/1 case/0",
        "chmod 500 case/0; chmod 400 case/deck", "rm case/deck; ln -s {home}/deck case/deck",
        "ln case/deck ../../../second", "cat ../o*/d?ck d?ck; ls -l .. ../.*/",
        "echo A > ../n?te; rm ../o*r; mkdir ../oth'er'", "cp -a case c; rm -r case; mv c case"}) {
    SCOPED_TRACE(deed);
    begin_study("trial", {"sh", "-c", "eval \"$DEED\" 2>&1; :"});
    const JobSpec first = prepare(0);
    open_dead_ends_of(first);
    const std::string script = study::fill(deed, {{"home", home_}});
    output_of({.command = {"sh", "-c", "(" + script + ") 2>&1; :"},
               .work_dir = first.work_dir,
               .log = first.log});
    const Descriptor held(::open((first.work_dir / "..").c_str(), O_PATH));
    count(0);
    const JobSpec second = prepare(1);
    EXPECT_TRUE(
        fs::equivalent(fmt::format("/proc/self/fd/{}", held.get()), second.work_dir / ".."));
    EXPECT_FALSE(launcher_->changed_input({1, attempts_[1]}));
    const std::string contents = contents_of(second.work_dir / "../../..");
    EXPECT_EQ(contents, contents_of(prepare(2).work_dir / "../../.."));
    EXPECT_THAT(contents, HasSubstr("case/0/U"));
  }
}

TEST_F(MirrorTest, ItHasTheUsersFilesAsTheyNowAreAndStillNoticesAUse) {
  launch({"sh", "-c", "cat case/* ../l?te 2>/dev/null; :"});
  output_of(prepare(0));
  count(0);
  write("case/deck", "R\n");
  write("case/more", "S\n");
  write("../late", "T\n");
  EXPECT_EQ(output_of(prepare(1)), "R\nS\n");
  EXPECT_THAT(launcher_->changed_input({1, 1}).value_or(""), HasSubstr("late"));
}

TEST_F(MirrorTest, NeitherOldLogsNorFoldersAboveAreMadeAgainForALaterAttempt) {
  for (int number = 0; number < 300; ++number) {
    write(fmt::format("../slurm-{}.out", number), "");
    fs::create_directory(home_ / fmt::format("../../colleague-{}", number));
  }
  launch({"true"});
  const auto times_around = [](const JobSpec& spec) {
    const std::string line = "stat -c %z ../slurm-7.out ../above ../../colleague-7";
    return output_of({.command = {"sh", "-c", line}, .work_dir = spec.work_dir, .log = spec.log});
  };
  const JobSpec first = prepare(0);
  const std::string before = times_around(first);
  open_dead_ends_of(first);
  count(0);
  EXPECT_EQ(times_around(prepare(1)), before);
  launcher_->release({1, 1}, true);
  launcher_->conclude(true);
  EXPECT_TRUE(std::ranges::none_of(list_folder(dir_ / "launcher/trees"), [](const fs::path& tree) {
    return tree.filename().native().starts_with('.');
  }));
}

TEST_F(MirrorTest, WhatIsWrittenThroughTheDoorIsCollectedByAnyLauncher) {
  for (int number = 0; number < 300; ++number)
    fs::create_directory(home_ / fmt::format("../../colleague-{}", number));
  const Command command = {
      "sh", "-c",
      "echo {q} > own; for f in ../../c*-7 ../ab*; do cp $f/../home/own $f/{run} "
      "2>&1 || cp own $f/{run}; done"};
  launch(command);
  for (RunId run = 0; run < 3; ++run) {
    const JobSpec spec = prepare(run);
    open_dead_ends_of(spec);
    EXPECT_THAT(output_of(spec), Not(HasSubstr("above")));
    if (run == 2) launch(command);
    count(run);
    for (const char* folder : {"../../colleague-7", "../above"})
      EXPECT_EQ(read_file(home_ / folder / std::to_string(run)),
                fmt::format("{}\n", char('A' + run)));
  }
}

TEST_F(MirrorTest, ALauncherThatIsKilledAsItEmptiesATreeLosesNoResult) {
  const Command command = {"sh", "-c", "echo {q} | tee case/one case/two ../above/three own"};
  launch(command);
  const JobSpec spec = prepare(0);
  output_of(spec);
  const fs::path work_dir = launcher_->work_dir({0, 1});
  fs::remove(work_dir);
  fs::create_directories(work_dir / "case");
  fs::rename(spec.work_dir / "case/one", work_dir / "case/one");
  fs::rename(tree_of(0), place_when_used(tree_of(0)));
  launch(command);
  prepare(1);  // which clears away spare trees
  count(0);
  for (const fs::path& file :
       {home_ / "case/one", home_ / "case/two", home_ / "../above/three", work_dir / "own"})
    EXPECT_EQ(read_file(file), "A\n") << file;
}

TEST_F(MirrorTest, FarFoldersHaveShortNamesUnlessAScriptMayReadThem) {
  launch({"sh", "-c", "cat $(ls -d ../../../u*r)/project/home/case/deck", "case"});
  const JobSpec spec = prepare(0);
  // How many names are short depends on the length of the temporary folder's.
  EXPECT_THAT(spec.work_dir.native(), ::testing::HasSubstr("/_/"));
  EXPECT_LT(spec.work_dir.native().size(), tree_of(0).native().size() + home_.native().size());
  EXPECT_EQ(spec.work_dir.filename(), "home");
  EXPECT_EQ(output_of(spec), "Q\n");
  launch({"sh", "-c", "echo ${PWD#*/user/}"});
  EXPECT_EQ(output_of(prepare(1)), "project/home\n");
}

TEST_F(MirrorTest, ASlashThatIsNoPathGuardsNothing) {
  const std::string whole = (home_ / "deck").string();
  for (const std::string& text :
       Command{"v=out.nc:=(q)/(h - z)", "v=out.nc:=q / h", "q // 2", "/.", "/var", "tr / _",
               "$(pwd)" + whole, "(q)" + whole, "v=out.nc:=q " + whole}) {
    begin_study("trial", {"echo", text});
    const JobSpec spec = prepare(0);
    const uint32_t claim = std::stoul(spec.environment.at("QUORRA_CLAIM"));
    EXPECT_TRUE(study::uncopied_inputs_of(spec.work_dir, claim).shared.empty()) << text;
    EXPECT_EQ(spec.command.back(), text);
  }
}

TEST_F(MirrorTest, ACrowdedNeighbourIsNotCopiedButACrowdedInputIs) {
  for (int file = 0; file < 2001; ++file) std::ofstream(home_ / "common" / std::to_string(file));
  write("job.sh", "cd ${0%/*}; for f in c*; do [ -L $f ] && echo $f; done");
  launch({"sh", "job.sh"});
  EXPECT_EQ(output_of(prepare(0)), "common\n");
  write("job.sh", "cd ${0%/*}; echo $1 >> common/2000; cat common/2000");
  EXPECT_THAT(refusal_of({"sh", "-c", "sh ./job.sh {q} 2>&1; :"}), HasSubstr("used common,"));
  study_.runs.links = {"common"};
  expect_own({"sh", "job.sh", "{q}"}, "{}\n");
  expect_own({"sh", "-c", "cd comm*; echo {q} >> 2000; cat 2000"}, "{}\n");
}

TEST_F(MirrorTest, NorIsOneWhoseNameIsOnlyPartOfAWord) {
  for (int file = 0; file < 2001; ++file) std::ofstream(home_ / "common" / std::to_string(file));
  write("job.sh", "cd ${0%/*}; for f in c*; do [ -L $f ] && echo $f; done  # commonly uncommon");
  launch({"sh", "job.sh"});
  EXPECT_EQ(output_of(prepare(0)), "common\n");
}

TEST_F(MirrorTest, ARunSeesAllOfASeriesOfWhichItIsGivenOneMember) {
  for (const char* folder : {"cases", "rain"}) fs::create_directories(home_ / folder);
  for (int number = 0; number < 300; ++number) {
    fs::create_directory(home_ / fmt::format("cases/{}", number));
    for (const char* name : {"cases/{}/deck", "common/q{}", "rain/{:03d}.csv", "slurm-{}.out"})
      std::ofstream(home_ / fmt::format(fmt::runtime(name), number)) << "Q\n";
  }
  write("job.sh", "cd ${0%/*}; cat cases/*/deck common/q* rain/* 2>&- | wc -l");
  launch({"sh", "job.sh", "cases/{run}/deck", "common/q{run}", "rain/{run:03d}.csv"});
  output_of(prepare(1));
  EXPECT_TRUE(launcher_->changed_input({1, 1}));
  EXPECT_EQ(output_of(prepare(1)), "900\n");
  EXPECT_FALSE(launcher_->changed_input({1, 2}));
  EXPECT_FALSE(exists(symlink_status(dir_ / "runs/1/2/slurm-1.out")));
  launch({"sh", "-c", "cat rain/{run:03d}.csv; test -L rai?/001.cs? && cd rai? && ls | wc -l"});
  EXPECT_EQ(output_of(prepare(2)), "Q\n300\n");
  write("scratch.sh", "echo $2 >> $1; cat $1 >> ${1%/*}/now; cat ${1%/*}/now");
  expect_own({"sh", "scratch.sh", "rain/{run:03d}.csv", "{q}"}, "Q\n{}\n");
  expect_own({"sh", "-c", "cd cases/{run}; echo {q} >> deck; cat deck"}, "Q\n{}\n");
  output_of(prepare(1));  // an attempt that dies
  EXPECT_EQ(output_of(prepare(1)), "Q\nB\n");
  // What several runs may write is still each one's own.
  expect_own({"sh", "-c", "cat rain/{run:03d}.csv; echo {q} >> rain/007.csv; cat rain/007.csv"},
             "Q\nQ\n{}\n");
  expect_own({"sh", "-c", "cat rain/{run:03d}.csv; echo {q} >> $0; cat $0", "rain/007.csv"},
             "Q\nQ\n{}\n");
  for (int number = 300; number < 2001; ++number)
    std::ofstream(home_ / fmt::format("common/q{}", number));
  launch({"sh", "-c", "cat common/q{run}; test -L comm*/?1 && ls comm* | wc -l"});
  EXPECT_EQ(output_of(prepare(2)), "Q\n2002\n");
  expect_own({"sh", "-c", "cat common/q{run}; cd comm*; echo {q} >> deck; cat deck"}, "Q\nQ\n{}\n");
}

TEST_F(MirrorTest, ALargeMemberWithTheRunsNumberIsItsOwnFromTheStart) {
  fs::create_directory(home_ / "rain");
  for (int number = 0; number < 300; ++number) {
    for (const char* suffix : {"csv", "hdf"})
      std::ofstream(home_ / fmt::format("rain/{}.{}", number, suffix));
  }
  write_large("rain/0.hdf", 2 << 20);
  write("job.sh", "echo >> ${1%.*}.hdf");
  launch({"sh", "job.sh", "rain/{run}.csv"});
  output_of(prepare(0));
  EXPECT_FALSE(launcher_->changed_input({0, 1}));
  fs::remove(home_ / "rain/1.hdf");
  EXPECT_NO_THROW(prepare(1));
}

TEST_F(MirrorTest, WhatAHelperScriptNamesIsTheAttemptsOwnWhereverThatScriptLies) {
  for (const std::string helper : {"prepare", ".tools/fill.sh", "../fill.sh", "../tools/fill.sh"}) {
    const fs::path deck =
        (home_.parent_path() / "above/deck")
            .lexically_relative((home_ / helper).lexically_normal().parent_path());
    write(helper, fmt::format("#!/bin/sh\ncd ${{0%/*}}; echo $1 >> {0}; cat {0}", deck.string()));
    write("job.sh", "${0%/*}/" + helper + " $1");
    write("../above/deck", "Q\n");
    expect_own({"sh", "job.sh", "{q}"}, "Q\n{}\n");
  }
}

TEST_F(MirrorTest, AboveAScriptOnlyWhatItSpellsAsAPathIsCopiedUntried) {
  for (const char* name : {"max", "notes", "7", "late"}) write(fmt::format("../{}/deck", name), "");
  write("job.py", R"(import pathlib
up = pathlib.Path(__file__).parent.parent  # the user's notes
max(7, 8), "../late"
print(*sorted(one.name for one in up.iterdir() if one.is_symlink())))");
  launch({"/usr/bin/python3", "job.py"});
  EXPECT_EQ(output_of(prepare(0)), "7 above max notes\n");
}

TEST_F(MirrorTest, AnAttemptThatTriesAPlaceThatNothingNamesDoesNotCountAndTheNextOwnsIt) {
  for (const char* file : {"../deck", "case/.cache/deck"}) write(file, "Q\n");
  for (const char* place : {"../d?ck", "../ab*/d?ck", "c?se/.ca*/d?ck"}) {
    SCOPED_TRACE(place);
    write("job.sh",
          fmt::format("cd ${{0%/*}}; for f in {}; do [ -f $f ] && echo $1 >> $f && cat $f; done; :",
                      place));
    const auto before = users_files();
    launch({"sh", "job.sh", "{q}", "case/deck"});
    EXPECT_EQ(output_of(prepare(0)), "");
    EXPECT_THAT(launcher_->changed_input({0, attempts_[0]}).value_or(""),
                HasSubstr("not been given"));
    EXPECT_EQ(output_of(prepare(0)), "Q\nA\n");
    EXPECT_EQ(output_of(prepare(1)), "Q\nB\n");
    EXPECT_FALSE(launcher_->changed_input({0, attempts_[0]}));
    EXPECT_EQ(users_files(), before);
  }
}

TEST_F(MirrorTest, ASearchThatPassesOverADeadEndHasTriedIt) {
  write(".rain/1.dat", "Q\n");
  write("job.sh", "find ${0%/*} -name '*.dat' -exec cat {} +");
  EXPECT_THAT(refusal_of({"sh", "job.sh"}), HasSubstr(R"([".rain","case","common","deck"])"));
  study_.runs.links = {".rain", "case", "common", "deck"};
  launch({"sh", "job.sh"});
  EXPECT_EQ(output_of(prepare(0)), "Q\n");
  EXPECT_FALSE(launcher_->changed_input({0, attempts_[0]}));
}

TEST_F(MirrorTest, NeitherGitNorAWalkOfTheWorkDirectoryGetsCopiesOfAllThatIsAbove) {
  for (int file = 0; file < 600; ++file) write(fmt::format("../big/{}.dat", file), "");
  write("../.git/1.dat", "");
  study_.runs.links = {"."};
  for (const char* walk :
       {"tar cf ../all.tar .", "ls -lRa", "find . -name x", "ls ${0%/*}/../.g*/"}) {
    SCOPED_TRACE(walk);
    write("job.sh", fmt::format(": $0/..; {} 2>&1; :", walk));
    launch({"sh", "job.sh"});
    output_of(prepare(0));
    launcher_->changed_input({0, attempts_[0]});
    const JobSpec next = prepare(0);
    output_of(next);
    EXPECT_FALSE(launcher_->changed_input({0, attempts_[0]}));
    const fs::path top = dir_ / fmt::format("launcher/trees/0-{}", attempts_[0]);
    for (const fs::path& path : fs::recursive_directory_iterator(top))
      ASSERT_NE(path.extension(), ".dat");
  }
}

TEST_F(MirrorTest, WhatAnArgumentsTextNamesIsThereFromTheStart) {
  write("steering", "../above/deck");
  expect_own({"sh", "-c", "cd $(dirname $0); f=$(cat $0); echo {q} >> $f; cat $f", "steering"},
             "Q\n{}\n");
}

TEST_F(MirrorTest, APlaceAboveAScriptCanBeSharedOnPurpose) {
  write("../log", "");
  write("job.sh", "cd ${0%/*}; echo $1 | tee -a ../log >> ../above/deck");
  study_.runs.links = {"{home}/../log"};
  launch({"sh", "job.sh", "{q}", "{home}/../above"});
  output_of(prepare(0));
  EXPECT_EQ(read_file(home_ / "../log"), "A\n");
  EXPECT_EQ(read_file(home_ / "../above/deck"), "Q\nA\n");
}

TEST_F(MirrorTest, AScriptThatLooksAboveItsFolderSeesACrowdThere) {
  for (int number = 0; number < 300; ++number)
    std::ofstream(home_ / fmt::format("../rain{}", number));
  write("job.sh", "cd ${0%/*}; echo ../rain* | wc -w");
  launch({"sh", "job.sh"});
  EXPECT_EQ(output_of(prepare(0)), "300\n");
}

TEST_F(MirrorTest, InstalledProgramsRunFromWhereTheyAre) {
  write("venv/pyvenv.cfg", "");
  write("common/conda/conda-meta/history", "");
  for (const char* name : {"venv/bin/tool", "common/conda/bin/tool", "../above/tool"})
    write(name, "#!/bin/sh\nrealpath $0");
  fs::create_symlink("../../above/tool", home_ / "case/tool");
  write("job.sh", "cd ${0%/*}; venv/bin/tool; case/tool");
  const auto real = [&](const char* name) { return canonical(home_ / name).string() + '\n'; };
  const std::pair<Command, std::string> cases[] = {
      {{"venv/bin/tool"}, real("venv/bin/tool")},
      {{"sh", "-c", "common/conda/bin/tool"}, real("common/conda/bin/tool")},
      {{"sh", "-c", "cd case; ./tool"}, real("case/tool")},
      {{"sh", "job.sh"}, real("venv/bin/tool") + real("case/tool")}};
  for (const auto& [command, output] : cases) {
    launch(command);
    EXPECT_EQ(output_of(prepare(0)), output);
  }
  write("common/solver", "\177ELF $ORIGIN/../lib");
  launch({"solver", "common"});
  write("lib/libsolver.so.1", "\177ELF");
  EXPECT_EQ(read_file(canonical(prepare(0).work_dir / "common/solver").parent_path() /
                      "../lib/libsolver.so.1"),
            "\177ELF");
}

TEST_F(MirrorTest, ALargeNeighbourThatNoRunUsesMayChange) {
  write("job.sh", "cd ${0%/*}; echo *.nc");
  for (const uintmax_t size : {kLarge, uintmax_t{2} << 30}) {
    write_large("other.nc", size);
    launch({"sh", "job.sh"});
    EXPECT_EQ(output_of(prepare(0)), "other.nc\n");
    fs::resize_file(home_ / "other.nc", size + 1);
    EXPECT_EQ(output_of(prepare(1)), "other.nc\n");
    for (const RunId run : {0, 1}) EXPECT_FALSE(launcher_->changed_input({run, attempts_[run]}));
  }
  write("job.sh", "cd ${0%/*}; (echo A >> other.nc) 2>&1; :");
  EXPECT_THAT(refusal_of({"sh", "job.sh"}), HasSubstr("used other.nc"));
}

TEST_F(MirrorTest, ARunWhoseWatcherWasKilledElsewhereGetsWhatItIsLikelyToTry) {
  study_.runs.scheduler = study::SchedulerKind::kPacked;
  write("job.sh", "cat $(dirname $0)/../$(echo ABOVE | tr A-Z a-z)/d?ck");
  launch({"sh", "job.sh"});
  EXPECT_TRUE(fs::is_symlink(prepare(0).work_dir / "../above"));
  replace_file(dir_ / "launcher/trees/0-1/.quorra-tools/.running/1", "");
  EXPECT_FALSE(launcher_->changed_input({0, 1}));
  EXPECT_EQ(output_of(prepare(0)), "Q\n");
}

TEST_F(MirrorTest, APlaceFarAboveIsNotTakenForTheOneThatAScriptSpells) {
  study_.home = home_ / "a/b/c";
  write("a/b/c/job.sh", "cat ../above/deck");
  launch({"sh", "job.sh"});
  EXPECT_TRUE(fs::is_symlink(prepare(0).work_dir / "../../../../above"));
}

TEST_F(MirrorTest, ASmallEditOfALargeInputChangesItsDigest) {
  std::set<uint64_t> digests;
  for (const std::string levee : {"lower", "upper"}) {
    write(levee, std::string(1'100'000, ' ') + levee);
    fs::resize_file(home_ / levee, 1200 << 20);
    digests.insert(digest_of(home_ / levee, study::FileState::of(home_ / levee).value()));
  }
  EXPECT_EQ(digests.size(), 2);
}

TEST_F(MirrorTest, WhatARunAddsToALinkedFileIsNotDeleted) {
  study_.runs.remove_work_dirs = true;
  study_.runs.links = {"deck"};
  launch({"sh", "-c", "echo {q} | tee -a dec?"});
  const JobSpec spec = prepare(0);
  output_of(spec);
  EXPECT_THAT(count(0), HasSubstr("Run 0 wrote files that stay"));
  EXPECT_EQ(read_file(spec.work_dir / "deck"), "Q\nA\n");
}

TEST_F(MirrorTest, APlaceholderInAFileThatAShellLineNamesIsRefused) {
  write("case/deck", "{q}\n");
  for (const char* line : {"solver < case/deck", "cd case && solver"}) {
    study_.runs.count = 3;
    study_.runs.command = {"sh", "-c", line};
    EXPECT_THAT([&] { check_placeholders(study_, dir_); },
                ::testing::ThrowsMessage<UserError>(HasSubstr("List it in runs.templates")));
  }
}

TEST_F(MirrorTest, SoIsTheOriginalOfATemplateThatHasOne) {
  write("case/deck", "{q}\n");
  study_.runs.count = 3;
  study_.runs.templates = {"case"};
  study_.runs.command = {"solver", "--in={home}/case/deck"};
  EXPECT_THAT([&] { check_placeholders(study_, dir_); },
              ::testing::ThrowsMessage<UserError>(HasSubstr("Write case/deck instead")));
  study_.runs.command = {"solver", "{home}/case/0/U", "{home}/case"};
  EXPECT_NO_THROW(check_placeholders(study_, dir_));
}

TEST_F(MirrorTest, ResultsThatAreGatheredAmongTheTemplatesAreNoChangeOfModel) {
  study_.runs.templates = {".", "case"};
  study_.runs.command = {"solver",        "{home}/out/r{run:03d}.csv",
                         "{home}/common", "{home}/case",
                         "{home}/{q}",    "{home}/"};
  const auto model = [&] { return ModelFiles(study_, dir_).model(); };
  auto before = model();
  for (const char* name : {"out/r001.csv", "common/all", "maps.nc"}) {
    write(name, "1\n");
    EXPECT_EQ(model(), before) << name;
  }
  for (const char* name : {"deck", "case/deck", "out/rain.csv"}) {
    write(name, "1\n");
    EXPECT_NE(model(), before) << name;
    before = model();
  }
  write("common/deck", "{q}\n");
  EXPECT_NE(model(), before);
}

TEST_F(MirrorTest, ALogOrAnEmptyFileIsPartOfTheModelIfAnInputNamesIt) {
  write("case/deck", "soil = 'bore.log'\nif exists no_tide\nsolver > run.log 2>err.log\n");
  study_.runs.templates = {"case", "well.log"};
  study_.runs.command = {"sh", "-c", "solver case/gauge.log | tee -a case/out.log"};
  write("well.log", "");
  const auto model = [&] { return ModelFiles(study_, dir_).model(); };
  auto before = model();
  for (const char* name : {"case/run.log", "case/err.log", "case/out.log", "case/ore.log"}) {
    write(name, "1\n");
    write("case/case.foam", "");
    EXPECT_EQ(model(), before) << name;
  }
  for (const auto& [name, text] : {std::pair("case/bore.log", "1\n"),
                                   {"case/bore.log", "2\n"},
                                   {"case/gauge.log", "1\n"},
                                   {"case/no_tide", ""},
                                   {"well.log", "1\n"}}) {
    write(name, text);
    EXPECT_NE(model(), before) << name;
    before = model();
  }
}

TEST_F(MirrorTest, WhatARunMayHaveWrittenBesideItsScriptIsNeverDeleted) {
  study_.runs.remove_work_dirs = true;
  write("job.sh", "echo $1 > $(dirname $0)/peak-$1");
  write("bin/job.sh", "echo $1 > ${0%/*}/../peak-$1");
  write("job.py", "import sys; print('A', file=open(sys.path[0] + '/peak-A', 'w'))");
  write("beside.sh", "echo A > $(dirname $1)/peak-A");
  write("other", "#!/usr/bin/awk -f\nBEGIN { print \"A\" > \"peak-A\" }");
  for (const Command& command : {Command{"sh", "job.sh", "{q}"},
                                 {"sh", "-c", "sh bin/job.sh {q}"},
                                 {"/usr/bin/python3", "job.py"},
                                 {"./other"},
                                 {"sh", "beside.sh", "deck"}}) {
    begin_study("trial", command);
    const JobSpec spec = prepare(0);
    output_of(spec);
    EXPECT_THAT(count(0), HasSubstr(launcher_->work_dir({0, attempts_[0]}) / "peak-A"));
    EXPECT_EQ(read_file(spec.work_dir / "peak-A"), "A\n") << shell_line(command);
  }
}

TEST_F(MirrorTest, NorIsAnyOtherFileOfARunsDeletedInSilence) {
  study_.runs.remove_work_dirs = true;
  write("job.sh", "echo $1 > scratch");
  launch({"sh", "job.sh", "{q}"});
  EXPECT_THAT(run_all(), HasSubstr("remove_work_dirs deleted"));
  EXPECT_EQ(read_file(dir_ / "launcher/deleted/1/scratch"), "B\n");
  EXPECT_TRUE(fs::is_empty(dir_ / "runs"));
  EXPECT_TRUE(fs::is_empty(dir_ / "launcher/trees"));
}

TEST_F(MirrorTest, AfterItsFinishARunWritesOverNoFileOfATrials) {
  write_large("out.nc");
  write("job.sh", "cat d?ck; echo A | tee d?ck out.nc");
  const auto before = users_files();
  launch({"sh", "job.sh"});
  const JobSpec spec = prepare(0);
  open_dead_ends_of(spec);
  EXPECT_EQ(output_of(spec), "Q\nA\n");
  EXPECT_FALSE(launcher_->changed_input({0, 1}));
  count(0);
  EXPECT_EQ(read_file(spec.work_dir / "out.nc"), "A\n");
  EXPECT_TRUE(users_files() == before);
}

TEST_F(MirrorTest, AFileThatTheUserChangesAfterARunsFinishIsNotTakenForTheRuns) {
  write("notes", "1\n");
  const Command command = {"sh", "-c", "if [ {run} = 2 ]; then echo A | tee n?tes; fi"};
  launch(command);
  const auto report_of = [&](RunId run, bool by_a_new_launcher) {
    const JobSpec spec = prepare(run);
    open_dead_ends_of(spec);
    EXPECT_EQ(read_file(spec.work_dir / "notes"), read_file(home_ / "notes"));
    output_of(spec);
    write("notes", fmt::format("{}\n", run + 2));
    if (by_a_new_launcher) launch(command);
    return count(run);
  };
  for (const RunId run : {0, 1}) {
    EXPECT_THAT(report_of(run, run == 1), Not(HasSubstr("notes")));
    EXPECT_FALSE(fs::exists(dir_ / fmt::format("runs/{}/1/notes", run)));
    EXPECT_FALSE(fs::exists(dir_ / fmt::format("runs/{}/1/.quorra-opened", run)));
  }
  EXPECT_THAT(report_of(2, false), HasSubstr("Run 2 wrote files that stay in the work directory"));
  EXPECT_EQ(read_file(dir_ / "runs/2/1/notes"), "A\n");
  EXPECT_EQ(read_file(home_ / "notes"), "4\n");
}

TEST_F(MirrorTest, ThousandsOfResultsDoNotMakeTheirFolderCrowded) {
  write("job.sh", "cd common; for n in $(seq 2100); do : > $1-$n; done");
  launch({"sh", "job.sh", "{q}"});
  run_all();
  EXPECT_TRUE(exists(home_ / "common/C-2100"));
}

TEST_F(MirrorTest, TheModelHasAllThatTheRunsMayUseAndNoneOfTheUsersOtherWork) {
  write("job.sh", "python3 solve.py; cat ../above/deck  # then plot");
  write("solve.py", "from physics.friction import manning\n");
  write_large("case/terrain", 9 << 20);
  study_.runs.command = {"sh", "job.sh", "{home}/tool.sh", "rain/{run}.csv", "{home}/all.csv"};
  study_.runs.links = {"case"};
  const auto model = [&] { return ModelFiles(study_, dir_).model(); };
  auto before = model();
  for (const char* name : {"plot.py", "notes.txt", "case/run.log", "case/README.md", "case/deck~",
                           "rain/7.csv", "all.csv", "../other/deck"}) {
    write(name, "1\n");
    EXPECT_EQ(model(), before) << name;
  }
  std::fstream(home_ / "case/terrain").seekp(6 << 20) << "levee";
  for (const char* name : {"physics/friction.py", "physics/__init__.py", "case/new", "tool.sh",
                           "../above/deck", "solve.py", "job.sh"}) {
    EXPECT_NE(model(), before) << "before " << name;
    before = model();
    write(name, "1\n");
  }
  EXPECT_NE(model(), before);
  study_.runs.links = {"."};
  before = model();
  write("notes.txt", "2\n");
  EXPECT_NE(model(), before);
}

}  // namespace
}  // namespace quorra::launcher
