#include "cluster/etcd/gate.h"

#include <gtest/gtest.h>

namespace quorra::cluster {
namespace {

TEST(StepQueue, ACallerThatAlwaysHasANewerStepStarvesNobody) {
  StepQueue steps;
  bool taken = false;
  steps.push([&] { taken = true; });
  for (int turn = 0; turn < 2; ++turn) {
    steps.push([] {});
    steps.pop()();
  }
  EXPECT_TRUE(taken);
}

TEST(StepQueue, TheNewestDoesNotWaitForAFlood) {
  StepQueue steps;
  bool taken = false;
  for (int step = 0; step < 5000; ++step) steps.push([] {});
  steps.push([&] { taken = true; });
  for (int turn = 0; turn < 2; ++turn) steps.pop()();
  EXPECT_TRUE(taken);
}

}  // namespace
}  // namespace quorra::cluster
