#include "launcher/slurm_scheduler.h"

#include <gmock/gmock.h>

#include <fstream>

#include "unit/scratch.h"

namespace quorra::launcher {
namespace {

TEST(SlurmJobs, ThoseThatWereStruckDownWhileThereWasNoLauncherAreFoundBlameless) {
  const ScratchDirectory tools;
  std::ofstream(tools.path / "squeue")
      << "#!/bin/sh\n"
         "echo '11 PREEMPTED 15 run:1:attempt:1 0:05 N/A|a|None|'\n"
         "echo '12 FAILED 256 run:2:attempt:1 0:05 2027-01-01T00:00:00|a|None|'\n"
         "echo '13 NODE_FAIL 256 run:3:attempt:1 0:05 N/A|b|None|'\n"
         "echo '14 FAILED 256 run:4:attempt:1 0:05 N/A|a|None|'\n";
  std::filesystem::permissions(tools.path / "squeue", std::filesystem::perms::owner_all);
  const std::string path = std::getenv("PATH");
  ::setenv("PATH", (tools.path.string() + ":" + path).c_str(), 1);
  SlurmScheduler scheduler("timeline", {});
  const std::map<JobId, JobStatus>* jobs = scheduler.poll();
  ::setenv("PATH", path.c_str(), 1);

  ASSERT_TRUE(jobs);
  std::vector<RunId> blameless;
  for (const auto& [id, status] : *jobs) {
    if (status.state == JobStatus::State::kEnded && status.blameless) blameless.push_back(id.run);
  }
  EXPECT_THAT(blameless, testing::ElementsAre(1, 2, 3));
}

}  // namespace
}  // namespace quorra::launcher
