#include <gmock/gmock.h>
#include <sys/resource.h>

#include <atomic>
#include <csignal>
#include <latch>
#include <thread>

#include "platform/os/timer.h"
#include "unit/platform/os/harness.h"

namespace quorra::inline platform {
namespace {

TEST(Loop, RunsTasksByTimeAndThenInTheOrderGiven) {
  OsLoop loop;
  std::vector<int> order;
  loop.after({}, [&] {
    for (int i : {2, 3, 4}) loop.after(1ms, [&, i] { order.push_back(i); });
    for (int i : {0, 1}) loop.after({}, [&, i] { order.push_back(i); });
    loop.after(20ms, [&] { loop.stop(); });
    loop.after(Duration::max(), [&] { order.push_back(-1); });
  });
  loop.run();
  EXPECT_THAT(order, testing::ElementsAre(0, 1, 2, 3, 4));
}

TEST(Loop, TakesTasksAndStopsFromOtherThreads) {
  OsLoop loop;
  loop.stop();
  loop.run();
  std::thread::id ran_on;
  std::jthread other([&] {
    loop.after(1ms, [&] {
      ran_on = std::this_thread::get_id();
      loop.stop();
    });
  });
  loop.run();
  EXPECT_EQ(ran_on, std::this_thread::get_id());
}

TEST(Loop, AFullLaneDelaysNoOther) {
  OsLoop loop({.compute = 2, .background = 1});
  std::latch all_running(3);
  int done = 0;
  for (Lane lane : {Lane::kBackground, Lane::kCompute, Lane::kCompute}) {
    loop.offload(
        lane, [&] { all_running.arrive_and_wait(); }, [&] { ++done; });
  }
  EXPECT_TRUE(run_until(loop, [&] { return done == 3; }));
}

TEST(Loop, ATimerThatIsDestroyedNeverFires) {
  OsLoop loop;
  std::vector<int> fired;
  std::optional<Timer> at_once(std::in_place, loop, 0s, [&] { fired.push_back(0); });
  std::optional<Timer> soon(std::in_place, loop, 1ms, [&] { fired.push_back(1); });
  const Timer kept(loop, 5ms, [&] { fired.push_back(2); });
  at_once.reset();
  soon.reset();
  EXPECT_TRUE(run_until(loop, [&] { return !fired.empty(); }));
  EXPECT_THAT(fired, testing::ElementsAre(2));
}

TEST(Loop, TicksAreNeverLessThanHalfAPeriodApart) {
  const OsLoop loop;
  for (const Time end = loop.now() + 3ms; loop.now() < end;) {
    ASSERT_THAT(loop.until_tick(1ms), testing::AllOf(testing::Gt(500us), testing::Le(1500us)));
  }
}

TEST(Loop, WorkersBlockSignalsAndBackgroundOnesYield) {
  OsLoop loop;
  const int usual = getpriority(PRIO_PROCESS, 0);
  sigset_t blocked;
  int niceness = 0;
  const auto look = [&] {
    pthread_sigmask(SIG_BLOCK, nullptr, &blocked);
    niceness = getpriority(PRIO_PROCESS, 0);
  };
  loop.offload(Lane::kBackground, look, [&] { loop.stop(); });
  loop.run();
  EXPECT_TRUE(sigismember(&blocked, SIGTERM));
  EXPECT_EQ(niceness, std::min(usual + 5, 19));
  look();
  EXPECT_FALSE(sigismember(&blocked, SIGTERM));
  EXPECT_EQ(niceness, usual);
}

TEST(Loop, DestructionWaitsForWorkThatHasBegunAndRunsNoCallback) {
  std::atomic<bool> finished = false;
  {
    std::latch begun(1);
    OsLoop loop;
    const auto work = [&] {
      begun.count_down();
      std::this_thread::sleep_for(30ms);
      finished = true;
    };
    loop.offload(Lane::kCompute, work, [] { FAIL(); });
    loop.after({}, [] { FAIL(); });
    begun.wait();
  }
  EXPECT_TRUE(finished);
}

}  // namespace
}  // namespace quorra::inline platform
