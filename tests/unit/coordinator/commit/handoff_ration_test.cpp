#include "coordinator/commit/handoff_ration.h"

#include <gmock/gmock.h>

namespace quorra::coordinator {
namespace {

// Runs are always waiting, and each takes its room as soon as it is allowed.
struct Rationed {
  explicit Rationed(bool saturated) : ration(now, saturated) {}

  // Returns how many runs were handed off. Each takes `each`, two at a time, if that is given.
  size_t run_for(Duration span, Duration each = {}, uint32_t folded_a_second = 0) {
    size_t runs = 0;
    for (const Time end = now + span; now < end;) {
      now += 100ms;
      if (now.time_since_epoch() % 1s == 0s) moment.folded += folded_a_second;
      moment.under_way = now < busy_until;
      ration.step(now, moment);
      const size_t most = moment.under_way ? 0 : each > 0s ? 2 : SIZE_MAX;
      const size_t allowed = std::min(most, ration.allowed());
      ration.spend(allowed, allowed == ration.allowed());
      if (allowed > 0) longest_gap = std::max(longest_gap, now - std::exchange(last, now));
      busy_until = std::max(busy_until, now + each * int(allowed));
      moment.room -= double(allowed);
      runs += allowed;
    }
    return runs;
  }

  Time now, last, busy_until;
  Duration longest_gap{};
  HandoffRation ration;
  HandoffRation::Moment moment{.room = 120, .hedge = 1s};
};

TEST(HandoffRation, SpreadsTheRoomOverLongLoadsWithoutAGap) {
  Rationed study(false);
  EXPECT_GT(study.run_for(20s), 25);
  study.run_for(100s);
  EXPECT_GT(study.moment.room, 10);
  EXPECT_LE(study.longest_gap, 5s);
}

TEST(HandoffRation, LeavesTheLoadsHalfOfTheTime) {
  Rationed study(false);
  study.moment.room = 1000;
  EXPECT_THAT(study.run_for(20s, 1s), testing::AllOf(testing::Ge(7), testing::Le(12)));
}

TEST(HandoffRation, LetsShardsThatAreBehindGain) {
  Rationed study(false);
  study.moment.catching_up = true;
  EXPECT_NEAR(double(study.run_for(30s, {}, 2)), 30, 4);
}

TEST(HandoffRation, GivesASaturatedStudyOneRunEveryFewSeconds) {
  EXPECT_EQ(Rationed(true).run_for(60s), 12);
}

}  // namespace
}  // namespace quorra::coordinator
