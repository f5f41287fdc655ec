#pragma once

#include <memory>
#include <set>

#include "platform/env/loop.h"

namespace boost::asio {
class io_context;
}

namespace quorra::inline platform {

namespace asio = boost::asio;

unsigned usable_cores();

// The most threads in each lane. A thread starts only when work finds all the others busy.
struct LaneSizes {
  unsigned compute = 0;  // 0: one for each core that this process may use
  unsigned commit_disk = 8;
  unsigned copy = 2;
  unsigned background = 2;  // at a lower priority
  unsigned query = 4;       // at a lower priority
  unsigned checkpoint = 6;  // at a lower priority; up to four of them write checkpoints
};

// The real Loop. It is fit for a library: it installs no signal handler, its threads block all
// signals, and its descriptors close on exec. It costs three descriptors, and no thread until work
// is offloaded.
//
// To shut down: stop(), let run() return, finish_work() if offloaded work refers to objects that
// are about to go, destroy those objects and the loop's networks and links, then destroy the loop.
class OsLoop final : public Loop {
 public:
  explicit OsLoop(LaneSizes lanes = {});
  // Calls finish_work(), and destroys pending tasks without running them.
  ~OsLoop() override;

  // Runs callbacks on the calling thread until stop(). An exception from one passes through.
  // May be called again afterwards.
  void run();
  // Any thread may call it. If the loop is not running, the next run() returns at once.
  void stop();
  // Waits for offloaded work that has begun, and drops the rest. Not while run() is running.
  void finish_work();

  Time now() const override;
  uint64_t random() override;
  void after(Duration delay, Task task) override;
  void offload(Lane lane, Task work, Task done) override;
  Duration until_tick(Duration period) const override;

  // For tasks that are long or many, but must run on the loop's own thread. Each turn runs only
  // some, so that however many wait, they do not hold up the rest. For the loop's thread.
  void when_free(Task task, bool goes_first = false);
  // For how long the first of those has waited.
  Duration backlog() const;
  // Like offload(), in a lane of its own for name lookups, which may hang for many seconds.
  void offload_lookup(Task work, Task done);
  // For sockets and signal sets that live on this loop.
  asio::io_context& context();
  // The descriptors of its Sockets, which enter and remove themselves. For the loop's thread.
  std::set<int>& sockets();

 private:
  struct Parts;
  std::unique_ptr<Parts> parts_;
};

}  // namespace quorra::inline platform
