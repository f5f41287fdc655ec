#include "launcher/counted_jobs.h"

#include <gtest/gtest.h>

#include <functional>

namespace quorra::launcher {
namespace {

using namespace std::chrono_literals;

// A counted job, whose doings are a function of the seconds since then.
struct Job : Scheduler {
  using Doings = std::function<std::optional<Activity>(uint64_t)>;
  explicit Job(Doings doings, bool has_leftovers = false, LauncherClock::duration exit_timeout = {})
      : doings(std::move(doings)) {
    const LauncherClock::time_point start{1h};
    for (Lingering lingering(start);; ++killed_at) {
      const auto ending = lingering.verdict(*this, {}, {.has_leftovers = has_leftovers},
                                            exit_timeout, start + killed_at * 1s);
      if (!ending) continue;
      is_cut = ending->is_cut;
      monitors_files = ending->monitors_files;
      return;
    }
  }
  std::optional<Activity> activity_of(JobId /*id*/) final { return doings(killed_at); }
  size_t room() const final { return 0; }
  void start(JobId /*id*/, const JobSpec& /*spec*/) final {}
  const std::map<JobId, JobStatus>* poll() final { return nullptr; }
  void cancel(JobId /*id*/) final {}
  void forget(JobId /*id*/) final {}
  bool cancel_all() final { return true; }

  Doings doings;
  int killed_at = 0;
  bool is_cut = false;
  std::optional<std::vector<uint64_t>> monitors_files;
};

Activity polls(uint64_t time) { return {.core_s = time * 0.002}; }
Activity computes(uint64_t time) { return {.core_s = time * 0.5}; }
Activity writes(uint64_t time) { return {.bytes_written = time / 30, .open_outputs = {7}}; }
Activity syncs(uint64_t /*time*/) { return {.awaits_disk = true}; }
std::optional<Activity> is_unseen(uint64_t /*time*/) { return std::nullopt; }

TEST(CountedJobs, OneThatMayBeWorkingHasAnHour) {
  for (const Job::Doings& doings : std::vector<Job::Doings>{computes, writes, syncs, is_unseen}) {
    const Job job(doings);
    EXPECT_EQ(job.killed_at, 3600);
    EXPECT_TRUE(job.is_cut);
  }
}

TEST(CountedJobs, OneThatFallsIdleHasAMinuteMore) {
  EXPECT_NEAR(Job(polls).killed_at, 62, 2);
  const Job job([](uint64_t time) { return writes(std::min<uint64_t>(time, 300)); });
  EXPECT_NEAR(job.killed_at, 362, 2);
  EXPECT_TRUE(job.is_cut);
}

TEST(CountedJobs, ATimeoutThatIsSetHoldsForAllButAnIdleDaemon) {
  EXPECT_EQ(Job(polls, false, 2h).killed_at, 7200);
  EXPECT_NEAR(Job(polls, true, 2h).killed_at, 12, 2);
  for (const Job::Doings& doings : std::vector<Job::Doings>{writes, computes, is_unseen}) {
    for (const bool has_leftovers : {false, true})
      EXPECT_EQ(Job(doings, has_leftovers, 2h).killed_at, 7200);
  }
}

TEST(CountedJobs, WhatACommandLeavesBehindLastsWhileItComputes) {
  EXPECT_EQ(Job(computes, true).killed_at, 3600);
  const Job monitor(writes, true), daemon(polls, true);
  EXPECT_NEAR(monitor.killed_at, 62, 2);
  EXPECT_TRUE(monitor.is_cut);
  EXPECT_EQ(monitor.monitors_files, writes(0).open_outputs);
  EXPECT_FALSE(Job(computes, true).monitors_files);
  EXPECT_NEAR(daemon.killed_at, 12, 2);
  EXPECT_FALSE(daemon.is_cut);
}

}  // namespace
}  // namespace quorra::launcher
