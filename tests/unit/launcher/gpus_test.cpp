#include "launcher/gpus.h"

#include <gtest/gtest.h>

#include "launcher/scheduler.h"

namespace quorra::launcher {
namespace {

constexpr char kCuda[] = "CUDA_VISIBLE_DEVICES";
constexpr char kNoDevices[] = "/no/such/folder";

TEST(Gpus, EachSlotSeesOnlyItsShareOfThoseThatTheLauncherSees) {
  const Gpus gpus({.gpus_per_run = 2}, {{kCuda, "4,5, 6,GPU-a1,7"}});
  EXPECT_EQ(gpus.slots(), 2);
  EXPECT_EQ(gpus.variables_of(1).at(kCuda), "6,GPU-a1");
  EXPECT_THROW(gpus.variables_of(2), StartRefused);
  EXPECT_EQ(Gpus({.gpus_per_run = 1}, {{"ROCR_VISIBLE_DEVICES", "6,7"}}).variables_of(1).at(kCuda),
            "1");
  EXPECT_TRUE(Gpus({}, {{kCuda, "0"}}).variables_of(9).empty());
}

TEST(Gpus, ARunIsRefusedIfTheMachineHasNone) {
  for (const Environment& environment : {Environment{}, {{kCuda, ""}}, {{kCuda, "NoDevFiles"}}})
    EXPECT_THROW(Gpus({.gpus_per_run = 1}, environment, kNoDevices).variables_of(0), StartRefused);
}

TEST(Gpus, ANodeTakesOnlyWholeRunsThatItHasGpusFor) {
  Gpus gpus({.gpus_per_run = 2, .gpus_per_node = 4}, {});
  EXPECT_EQ(gpus.fit({.nodes = {{"a", 64}, {"b", 11}}}, {.ranks = 2, .cores_per_rank = 3}),
            (std::vector<NodeCores>{{"a", 12}, {"b", 6}}));
}

TEST(Gpus, ARunThatNeedsSeveralNodesHasAllOfTheirs) {
  Gpus gpus({.gpus_per_run = 8, .gpus_per_node = 4}, {});
  EXPECT_EQ(gpus.fit({.nodes = {{"a", 64}, {"b", 64}}}, {.ranks = 16}),
            (std::vector<NodeCores>{{"a", 8}, {"b", 8}}));
  EXPECT_EQ(gpus.variables_of(0).at(kCuda), "0,1,2,3");
}

}  // namespace
}  // namespace quorra::launcher
