#include "launcher/local_scheduler.h"

#include <gmock/gmock.h>

#include <fstream>
#include <random>
#include <thread>

#include "platform/os/files.h"
#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;

constexpr JobId kJob = {7, 2};
// Leaves three processes that ignore SIGTERM: in its session without the tag, in another session,
// and an orphan there.
constexpr char kUnrulyTree[] = R"(trap '' TERM
  env -i sleep 100 & echo $! >> ids
  setsid sleep 100 & echo $! >> ids
  (setsid sleep 100 & echo $! >> ids)
  mv ids pids)";

class LocalJobs : public testing::Test {
 protected:
  const ScratchDirectory scratch_;
  const std::filesystem::path folder_ = scratch_.path;

  void start(const std::string& script) {
    scheduler_.start(kJob, {{"sh", "-c", script}, {}, folder_, folder_ / "log"});
  }
  static JobStatus await_end(Scheduler& scheduler) {
    while (scheduler.poll()->at(kJob).state != JobStatus::State::kEnded) {
      std::this_thread::sleep_for(10ms);
    }
    return scheduler.poll()->at(kJob);
  }
  int survivors() const {
    while (!std::filesystem::exists(folder_ / "pids")) std::this_thread::sleep_for(10ms);
    std::ifstream pids(folder_ / "pids");
    int alive = 0;
    for (std::string pid; pids >> pid;) {
      alive += read_file("/proc/" + pid + "/stat").value_or(") Z").find(") Z") == std::string::npos;
    }
    return alive;
  }

  const std::string timeline_ = std::to_string(std::random_device()());
  LocalScheduler scheduler_{timeline_};
};

TEST_F(LocalJobs, AJobEndsOnlyWhenAllThatItStartedIsGone) {
  start(std::string(kUnrulyTree) + "; exit 3");
  EXPECT_EQ(await_end(scheduler_).how, "exited with code 3");
  EXPECT_EQ(survivors(), 0);
}

TEST_F(LocalJobs, NoVersionOfOpenMpiBindsEveryJobToTheFirstCores) {
  start("echo $OMPI_MCA_hwloc_base_binding_policy $PRTE_MCA_hwloc_default_binding_policy");
  await_end(scheduler_);
  EXPECT_EQ(read_file(folder_ / "log"), "none none\n");
}

TEST_F(LocalJobs, AnotherLauncherOfTheSameStudyAdoptsAJobAndCanEndIt) {
  start(std::string(kUnrulyTree) + "; wait");
  ASSERT_EQ(survivors(), 3);
  EXPECT_TRUE(LocalScheduler(timeline_ + "1").poll()->empty());
  LocalScheduler successor(timeline_);
  EXPECT_EQ(successor.poll()->at(kJob).state, JobStatus::State::kRunning);
  successor.cancel(kJob);
  await_end(successor);
  EXPECT_EQ(survivors(), 0);
  EXPECT_THAT(await_end(scheduler_).how, ::testing::HasSubstr("signal 9"));
}

}  // namespace
}  // namespace quorra::launcher
