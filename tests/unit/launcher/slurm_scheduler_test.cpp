#include "launcher/slurm_scheduler.h"

#include <gmock/gmock.h>

#include <fstream>

#include "launcher/allocation.h"
#include "platform/os/files.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

class SlurmJobs : public testing::Test {
 protected:
  SlurmJobs() { ::setenv("PATH", (tools_.path.string() + ":" + path_).c_str(), 1); }
  ~SlurmJobs() override {
    ::setenv("PATH", path_.c_str(), 1);
    for (const auto& [name, value] : variables_) ::unsetenv(name.c_str());
  }

  void set_variables(Environment variables) {
    variables_ = std::move(variables);
    for (const auto& [name, value] : variables_) ::setenv(name.c_str(), value.c_str(), 1);
  }
  static int64_t hours_left() {
    const auto left = present_allocation().end.value() - std::chrono::system_clock::now();
    return std::chrono::round<std::chrono::hours>(left).count();
  }
  void add_tool(const std::string& name, const std::string& lines) const {
    std::ofstream(tools_.path / name) << "#!/bin/sh\n" << lines;
    std::filesystem::permissions(tools_.path / name, std::filesystem::perms::owner_all);
  }
  void start(SlurmScheduler& scheduler, JobId id) const {
    scheduler.start(id, {.command = {"/bin/true"}, .work_dir = tools_.path});
  }

  const ScratchDirectory tools_;
  const std::string path_ = std::getenv("PATH");
  Environment variables_;
};

using LsfJobs = SlurmJobs;

// The last element has the array's own id, for which squeue lists every element.
TEST_F(SlurmJobs, AnArraysLastElementAsksOnlyAboutItself) {
  set_variables({{"SLURM_JOB_NODELIST", "a"},
                 {"SLURM_JOB_ID", "7"},
                 {"SLURM_ARRAY_JOB_ID", "7"},
                 {"SLURM_ARRAY_TASK_ID", "2"}});
  add_tool("scontrol", "echo a");
  add_tool("squeue",
           "case $* in *7_2*%L*|*%L*7_2*) echo left=2:00:00;; *7_2*) echo N/A;;\n"
           "*%L*) echo left=0:05; echo left=2:00:00;; *) echo 2027-01-01T00:00:00; esac");
  EXPECT_EQ(hours_left(), 2);
  EXPECT_FALSE(allocation_is_preempted());
}

TEST_F(SlurmJobs, TheUsersFiltersDoNotHideTheAllocationsEnd) {
  set_variables({{"SLURM_JOB_NODELIST", "a"}, {"SLURM_JOB_ID", "7"}, {"SQUEUE_PARTITION", "b"}});
  add_tool("scontrol", "echo a");
  add_tool("squeue", "[ $SQUEUE_PARTITION ] || echo left=2:00:00");
  EXPECT_EQ(hours_left(), 2);
}

TEST_F(SlurmJobs, AnAttemptIsOneJobAndIsNotWaitedFor) {
  set_variables({{"SBATCH_ARRAY_INX", "1-5"}, {"SBATCH_WAIT", "1"}});
  add_tool("sbatch", "[ $SBATCH_ARRAY_INX$SBATCH_WAIT ] || echo 11");
  SlurmScheduler scheduler("timeline", {});
  EXPECT_NO_THROW(start(scheduler, JobId(1, 1)));
}

TEST_F(LsfJobs, TheirLimitIsReadInEitherFormat) {
  std::ofstream(tools_.path / "hosts") << "a\n";
  set_variables({{"LSB_DJOB_HOSTFILE", tools_.path / "hosts"}, {"LSB_JOBID", "7"}});
  for (const std::string limit : {"720.0", "720.0/n1.lab", "12:00:00", "12:00:00/n1.lab"}) {
    add_tool("bjobs", "echo " + limit);
    EXPECT_EQ(hours_left(), 12) << limit;
  }
}

TEST_F(SlurmJobs, EachIsFollowedAndCancelledOnTheClusterThatTookIt) {
  add_tool("sbatch", "echo '11;west'");
  add_tool("squeue",
           "[ $SLURM_CLUSTERS = east,west ] && echo '11 RUNNING 0 run:1:attempt:1 0:05 "
           "N/A|a|None|west|'");
  add_tool("scancel", "echo $SLURM_CLUSTERS $* > $0.said");
  using Options = std::vector<std::string>;
  for (const Options& options : {Options{"--clusters=east,west"}, Options{"-Meast,west"},
                                 Options{"--cluster-constraint=a", "--cluster", "east,west"}}) {
    SlurmScheduler scheduler("timeline", {.options = options});
    start(scheduler, {1, 1});
    scheduler.cancel({1, 1});
    ASSERT_TRUE(scheduler.poll());
    EXPECT_EQ(scheduler.poll()->at({1, 1}).state, JobStatus::State::kRunning);
    EXPECT_EQ(read_file(tools_.path / "scancel.said"), "west --quiet 11\n");
    remove_file(tools_.path / "scancel.said");
  }
}

TEST_F(SlurmJobs, OnlyAMistakeIsALastingRefusal) {
  const std::map<std::string, bool> refusals = {
      {"Requested reservation is invalid", true},
      {"Access denied to requested reservation", true},
      {"Node count specification invalid", true},
      {"Invalid license specification", true},
      {"Time limit specification required, but not provided", true},
      {"Requested reservation not usable now", false},
      {"Unable to create job record, try again", false},
      {"Invalid authentication credential", false},
      {"Socket timed out on send/recv operation", false}};
  for (const auto& [words, is_lasting] : refusals) {
    add_tool("sbatch", "echo 'sbatch: error: " + words + "'; exit 1");
    SlurmScheduler scheduler("timeline", {});
    EXPECT_THAT([&] { start(scheduler, JobId(1, 1)); },
                testing::Throws<StartRefused>(testing::Field(&StartRefused::lasting, is_lasting)))
        << words;
  }
}

TEST_F(SlurmJobs, ThoseThatWereStruckDownWhileThereWasNoLauncherAreFoundBlameless) {
  add_tool("squeue",
           "echo '11 PREEMPTED 15 run:1:attempt:1 0:05 N/A|a|None|'\n"
           "echo '12 FAILED 256 run:2:attempt:1 0:05 2027-01-01T00:00:00|a|None|'\n"
           "echo '13 NODE_FAIL 256 run:3:attempt:1 0:05 N/A|b|None|'\n"
           "echo '14 FAILED 256 run:4:attempt:1 0:05 N/A|a|None|'\n");
  SlurmScheduler scheduler("timeline", {});
  const std::map<JobId, JobStatus>* jobs = scheduler.poll();

  ASSERT_TRUE(jobs);
  std::vector<RunId> blameless;
  for (const auto& [id, status] : *jobs) {
    if (status.state == JobStatus::State::kEnded && status.blameless) blameless.push_back(id.run);
  }
  EXPECT_THAT(blameless, testing::ElementsAre(1, 2, 3));
}

TEST(Squeue, EveryReleasesFormOfAnExitCodeIsRead) {
  const std::map<std::string, int> forms = {{"0", 0},     {"768", 768}, {"9", 9}, {"0:0", 0},
                                            {"3:0", 768}, {"0:9", 9},   {"", 0}};
  for (const auto& [form, wait_status] : forms) {
    const auto jobs =
        read_squeue("11   FAILED   " + form + "  run:7:attempt:2  0:05 N/A|a|None|c|");
    ASSERT_EQ(jobs.size(), 1) << form;
    EXPECT_EQ(jobs[0].id, JobId(7, 2));
    EXPECT_EQ(jobs[0].wait_status, wait_status) << form;
    EXPECT_EQ(jobs[0].cluster, "c");
  }
}

TEST_F(SlurmJobs, ALineThatCannotBeReadIsReportedAndIsNoJobsEnd) {
  add_tool("sbatch", "echo 11");
  add_tool("squeue", "echo '11 in a form that is yet to come'");
  SlurmScheduler scheduler("timeline", {.poll_interval = {}});
  start(scheduler, {1, 1});
  EXPECT_EQ(scheduler.poll()->at({1, 1}).state, JobStatus::State::kQueued);
  ASSERT_TRUE(scheduler.obstacle());
  EXPECT_THAT(scheduler.obstacle()->what(), testing::HasSubstr("yet to come"));

  add_tool("squeue", "echo '112 is another job'");
  EXPECT_EQ(scheduler.poll()->at({1, 1}).state, JobStatus::State::kEnded);
}

TEST_F(SlurmJobs, OneThatCanNeverStartIsALastingObstacle) {
  const std::map<std::string, bool> reasons = {
      {"QOSMinCpuNotSatisfied", true},  {"QOSMaxMemoryPerNode", true}, {"AccountNotAllowed", true},
      {"QOSMaxCpuPerUserLimit", false}, {"AssocGrpCpuLimit", false},   {"Priority", false}};
  for (const auto& [reason, is_lasting] : reasons) {
    add_tool("squeue", "echo '11 PENDING 0:0 run:1:attempt:1 0:00 N/A||" + reason + "|c|'");
    SlurmScheduler scheduler("timeline", {});
    scheduler.poll();
    EXPECT_EQ(scheduler.obstacle() && scheduler.obstacle()->lasting, is_lasting) << reason;
  }
}

}  // namespace
}  // namespace quorra::launcher
