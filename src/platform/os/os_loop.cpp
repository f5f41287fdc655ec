#include "platform/os/os_loop.h"

#include <sched.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>
#include <list>
#include <map>

#include "platform/os/credentials.h"
#include "platform/os/thread_pool.h"

namespace quorra::inline platform {
namespace {

// A third of the usual share of a busy core: enough that loads, checkpoints and viewers never
// starve.
constexpr int kLowPriority = 5;
// A load makes many small reads, and must not starve beside the handoffs that only it can end.
constexpr unsigned kLeastLoadThreads = 4;
constexpr unsigned kLookupThreads = 4;
// For when_free().
constexpr Duration kLeastShareOfTurn = 5ms, kLongestGathering = 500ms;
constexpr size_t kTasksOfAFullTurn = 16;

}  // namespace

unsigned usable_cores() {
  cpu_set_t cores;
  if (sched_getaffinity(0, sizeof cores, &cores) == 0) return CPU_COUNT(&cores);
  return std::max(1u, std::thread::hardware_concurrency());
}

struct OsLoop::Parts {
  explicit Parts(LaneSizes sizes)
      : lanes{{"compute", sizes.compute ? sizes.compute : usable_cores()},
              {"load",
               std::max(kLeastLoadThreads + 1, sizes.compute ? sizes.compute : usable_cores()) - 1,
               kLowPriority},
              {"commit-disk", sizes.commit_disk},
              {"copy", sizes.copy},
              {"background", sizes.background, kLowPriority},
              {"query", sizes.query, kLowPriority},
              {"checkpoint", sizes.checkpoint, kLowPriority}} {}

  void schedule(Time due, Task task) {
    const auto position = timed_tasks.emplace(due, std::move(task));
    if (position == timed_tasks.begin() && !is_releasing) set_alarm();
  }

  void set_alarm() {
    alarm.expires_at(timed_tasks.begin()->first);
    alarm.async_wait([this](boost::system::error_code cancelled) {
      if (!cancelled) release_due_tasks();
    });
  }

  void release_due_tasks() {
    const Time now = Time::clock::now();
    while (!timed_tasks.empty() && timed_tasks.begin()->first <= now) {
      asio::post(context, std::move(timed_tasks.extract(timed_tasks.begin()).mapped()));
    }
    // Once, after those tasks, most of which ask for their next tick.
    if (std::exchange(is_releasing, true)) return;
    asio::post(context, [this] {
      is_releasing = false;
      if (!timed_tasks.empty()) set_alarm();
    });
  }

  void offload(ThreadPool& pool, Task work, Task done) {
    pool.submit([this, work = std::move(work), done = std::move(done)]() mutable {
      std::exchange(work, nullptr)();  // What it captured is freed here, not on the loop.
      if (done) asio::post(context, std::exchange(done, nullptr));
    });
  }

  void await_turn_for_long_tasks() {
    if (long_tasks.empty() || std::exchange(awaits_turn, true)) return;
    await_quiet_turn(Time::clock::now());
  }

  // A turn hears of at most 128 sockets, and one that matters may be behind thousands. So for as
  // long as turns bring many new tasks, they only gather them.
  void await_quiet_turn(Time since) {
    asio::post(context, [this, since, before = long_tasks.size()] {
      const bool more_may_wait = long_tasks.size() >= before + kTasksOfAFullTurn &&
                                 Time::clock::now() - since < kLongestGathering;
      more_may_wait ? await_quiet_turn(since) : run_long_tasks(since);
    });
  }

  // They get as long as all the rest of the turn took, so neither can starve the other.
  void run_long_tasks(Time since) {
    awaits_turn = false;
    const Time now = Time::clock::now(), until = now + std::max(now - since, kLeastShareOfTurn);
    while (!long_tasks.empty()) {
      const Task task = std::move(long_tasks.front().second);
      long_tasks.pop_front();
      task();
      if (Time::clock::now() >= until) break;
    }
    await_turn_for_long_tasks();
  }

  std::set<int> sockets;  // outlives the tasks that may own them
  asio::io_context context{1};
  asio::executor_work_guard<asio::io_context::executor_type> keep_running{context.get_executor()};
  asio::steady_timer alarm{context};
  std::multimap<Time, Task> timed_tasks;        // Unlike Asio's timers, it keeps ties in order.
  std::list<std::pair<Time, Task>> long_tasks;  // each with when it was given
  bool awaits_turn = false;
  bool is_releasing = false;
  ThreadPool lanes[7];  // by Lane
  ThreadPool lookups{"lookup", kLookupThreads};
};

OsLoop::OsLoop(LaneSizes lanes) : parts_(std::make_unique<Parts>(lanes)) {}

OsLoop::~OsLoop() {
  finish_work();
  std::exchange(parts_->long_tasks, {});
  std::exchange(parts_->timed_tasks, {});  // Their destructors may still use the loop.
}

void OsLoop::run() {
  parts_->context.run();
  parts_->context.restart();
}

void OsLoop::stop() { parts_->context.stop(); }

void OsLoop::finish_work() {
  for (ThreadPool& lane : parts_->lanes) lane.finish();
  parts_->lookups.finish();
}

Time OsLoop::now() const { return Time::clock::now(); }

uint64_t OsLoop::random() {
  uint64_t value = 0;
  fill_random(std::as_writable_bytes(std::span(&value, 1)));
  return value;
}

void OsLoop::after(Duration delay, Task task) {
  if (delay <= Duration::zero()) return asio::post(context(), std::move(task));
  const Time start = now();
  const Time due = start + std::min(delay, Time::max() - start);
  if (context().get_executor().running_in_this_thread()) {
    return parts_->schedule(due, std::move(task));
  }
  asio::post(context(), [this, due, task = std::move(task)]() mutable {
    parts_->schedule(due, std::move(task));
  });
}

void OsLoop::offload(Lane lane, Task work, Task done) {
  parts_->offload(parts_->lanes[static_cast<size_t>(lane)], std::move(work), std::move(done));
}

// Ticks fall on multiples of their period, so those of all a host's processes coincide too.
Duration OsLoop::until_tick(Duration period) const {
  return period * 3 / 2 - (now().time_since_epoch() + period / 2) % period;
}

void OsLoop::when_free(Task task, bool goes_first) {
  auto& tasks = parts_->long_tasks;
  tasks.emplace(goes_first ? tasks.begin() : tasks.end(), now(), std::move(task));
  parts_->await_turn_for_long_tasks();
}

Duration OsLoop::backlog() const {
  return parts_->long_tasks.empty() ? Duration{} : now() - parts_->long_tasks.front().first;
}

void OsLoop::offload_lookup(Task work, Task done) {
  parts_->offload(parts_->lookups, std::move(work), std::move(done));
}

asio::io_context& OsLoop::context() { return parts_->context; }

std::set<int>& OsLoop::sockets() { return parts_->sockets; }

}  // namespace quorra::inline platform
