#include "client/transport/forecast.h"

#include <gtest/gtest.h>

namespace quorra::client {
namespace {

// A run of 120 steps, in a study of 300 runs at once unless it says otherwise.
struct Forecasting : testing::Test {
  void compute(uint32_t steps, Duration each) {
    for (; steps > 0; --steps) {
      forecast.advance(++done, now += each);
      due = forecast.due(now, due);
    }
  }

  Time now;
  Forecast forecast{now, 120, 300};
  uint32_t done = 0;
  bool due = false;
};

TEST_F(Forecasting, AFiveMinuteRunIsDueForItsLastHalfMinute) {
  compute(105, 2500ms);
  EXPECT_FALSE(due);
  compute(3, 2500ms);
  EXPECT_TRUE(due);
  EXPECT_EQ(forecast.remaining(now), 30s);
}

TEST_F(Forecasting, ARunOfHoursIsDueForTheSameShareOfItsLife) {
  compute(105, 2min);
  EXPECT_FALSE(due);
  compute(3, 2min);
  EXPECT_TRUE(due);
}

TEST_F(Forecasting, AQuickRunIsDueWhileItIsYoungEvenAfterALongStart) {
  compute(1, 1h);
  EXPECT_FALSE(due);
  compute(1, 100ms);
  EXPECT_TRUE(due);
}

TEST_F(Forecasting, ARunWhosePaceChangesLateIsJudgedByItsNewPace) {
  compute(100, 500ms);
  compute(10, 2500ms);
  EXPECT_EQ(forecast.remaining(now), 25s);
}

TEST_F(Forecasting, ARunThatSlowsDownHalfwayIsSoonNoLongerDue) {
  compute(67, 10ms);
  EXPECT_TRUE(due);
  compute(13, 2500ms);
  EXPECT_EQ(forecast.remaining(now), 100s);
  EXPECT_FALSE(due);
}

TEST_F(Forecasting, ARunThatSlowsDownOrHangsMakesWay) {
  compute(1, 1ms);  // its initial condition
  EXPECT_TRUE(due);
  compute(1, 2500ms);
  EXPECT_FALSE(due);
  compute(110, 2500ms);
  EXPECT_TRUE(forecast.due(now + 5s, true));
  EXPECT_FALSE(forecast.due(now + 1min, true));
}

TEST_F(Forecasting, EveryRunIsDueForItsLastStepAndThoseOfASmallStudyAlways) {
  compute(119, 1h);
  EXPECT_TRUE(forecast.due(now + 100h, false));
  EXPECT_TRUE(Forecast(now, 120, 8).due(now + 1h, false));
}

}  // namespace
}  // namespace quorra::client
