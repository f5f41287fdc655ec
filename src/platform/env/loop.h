// Protocol logic sees the world only through the interfaces in this folder, so that the code that
// ships (on src/platform/os) also runs in a seeded simulation (on tests/simulated).
#pragma once

#include <algorithm>
#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <utility>

namespace quorra::inline platform {

using namespace std::chrono_literals;
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::steady_clock::time_point;
using Task = std::function<void()>;

inline double seconds(Duration duration) { return std::chrono::duration<double>(duration).count(); }
constexpr uint32_t whole_milliseconds(Duration span) {
  return std::min<int64_t>(span / std::chrono::milliseconds(1), UINT32_MAX);
}

// Work in one lane never waits for work in another.
enum class Lane {
  kCompute,     // folding: one thread for each core
  kLoad,        // rebuilding a shard that is needed now: at least four, at a lower priority
  kCommitDisk,  // small synced writes that an acknowledgment waits for: several threads
  kCopy,        // copies that a shard is short of: few threads, to keep the disk's queue short
  kBackground,  // new copies and scrubbing: a few threads
  kQuery,       // answering viewers: a few threads
  kCheckpoint,  // writing, sending and deleting what keeps logs short, since commits wait at last
};

// One thread of events. Every callback of a Loop, and of the Network and MetaStore that belong to
// it, runs on that thread, and never from inside the call that asked for it.
class Loop {
 public:
  virtual ~Loop() = default;

  // Monotonic. Used for progress, never for safety.
  virtual Time now() const = 0;
  virtual uint64_t random() = 0;
  // Tasks due at the same time run in the order given. The only method that any thread may call.
  virtual void after(Duration delay, Task task) = 0;
  // Runs `work`, which must not throw, on another thread and in no set order; then `done` here.
  virtual void offload(Lane lane, Task work, Task done) = 0;
  // How long a Ticker waits for its next tick. That may be up to half a period more or less than
  // one, so that tickers fall due together and wake the thread only once.
  virtual Duration until_tick(Duration period) const { return period; }
};

// Between half of `delay` and all of it, so that nodes that saw the same fault do not act in step.
inline Duration jittered(Loop& loop, Duration delay) {
  return delay / 2 + Duration(loop.random() % (delay.count() / 2 + 1));
}

// A member that silences an object's pending callbacks when the object is destroyed.
class Lifetime {
 public:
  Lifetime() = default;
  Lifetime(const Lifetime&) = delete;

  template <class Callback>
  auto guard(Callback callback) const {
    return [alive = std::weak_ptr(alive_), callback = std::move(callback)](auto&&... args) mutable {
      if (!alive.expired()) callback(std::forward<decltype(args)>(args)...);
    };
  }

 private:
  std::shared_ptr<int> alive_ = std::make_shared<int>();
};

// Calls `task` every `period` for as long as it lives.
class Ticker {
 public:
  Ticker(Loop& loop, Duration period, Task task) { arm(loop, period, std::move(task)); }

 private:
  void arm(Loop& loop, Duration period, Task task) {
    loop.after(loop.until_tick(period), lifetime_.guard([this, &loop, period, task] {
      arm(loop, period, task);
      task();
    }));
  }

  Lifetime lifetime_;
};

// Calls `task` once, `delay` after the first of any number of requests.
class Deferred {
 public:
  Deferred(Loop& loop, Task task, Duration delay = {})
      : loop_(loop), task_(std::move(task)), delay_(delay) {}

  // The call also waits until `rest` after the last one, unless another request wants it sooner.
  void request(Duration rest = {}) {
    const Time now = loop_.now();
    request_by(std::max(now + delay_, last_call_ ? *last_call_ + rest : now));
  }

  void request_by(Time due) {
    if (due_ && *due_ <= due) return;
    due_ = due;
    loop_.after(due - loop_.now(), lifetime_.guard([this, request = ++requests_] {
      if (request != requests_) return;
      due_.reset();
      last_call_ = loop_.now();
      task_();
    }));
  }

 private:
  Loop& loop_;
  Task task_;
  Duration delay_;
  std::optional<Time> due_;
  uint64_t requests_ = 0;
  std::optional<Time> last_call_;
  Lifetime lifetime_;
};

// How long to pause after a pass that looks at every running attempt. The number of events and the
// cost of a pass both grow with the attempts, so without a pause the passes would soon fill a core
// (journal/throughput.md). The few events that an idle cluster waits for, between two folds, skip
// it (journal/overload.md).
inline Duration rest_between_passes(size_t running) {
  return std::min<Duration>(running * 100us, 40ms);
}

}  // namespace quorra::inline platform
