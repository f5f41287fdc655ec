#include "cluster/roster/commission.h"

#include <gmock/gmock.h>

namespace quorra::cluster {
namespace {

const Commission kOfABatchScript = {.environment = {"SLURM_JOB_ID=7", "SLURM_TASKS_PER_NODE=4(x3)",
                                                    "SLURM_NODEID=0", "SLURMD_NODENAME=n01"}};

Environment of_a_step(const std::string& job) {
  return {{"SLURM_JOB_ID", job},
          {"SLURM_TASKS_PER_NODE", "1"},
          {"SLURM_STEP_ID", "2"},
          {"SLURM_NODEID", "1"},
          {"SLURMD_NODENAME", "n02"}};
}

TEST(Commission, AStandInInTheCommandsOwnJobSeesTheWholeJobAndNotItsStep) {
  EXPECT_EQ(environment_here(kOfABatchScript, of_a_step("7")),
            (Environment{{"SLURM_JOB_ID", "7"},
                         {"SLURM_TASKS_PER_NODE", "4(x3)"},
                         {"SLURM_NODEID", "1"},
                         {"SLURMD_NODENAME", "n02"}}));
}

TEST(Commission, OneInAnotherJobSeesThatJob) {
  EXPECT_EQ(environment_here(kOfABatchScript, of_a_step("8")), of_a_step("8"));
}

}  // namespace
}  // namespace quorra::cluster
