#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <thread>

#include "platform/os/os_loop.h"

namespace quorra::client {

// A thread that runs a loop, for as long as someone holds it. It receives no signals. A fork waits
// until it is between two tasks, and the child is left none of its sockets.
class IoThread {
 public:
  // A solver's process gets one thread. A process that hosts many ranks shares a few among them.
  static std::shared_ptr<IoThread> acquire();

  IoThread();
  ~IoThread();

  OsLoop& loop() { return loop_; }
  // A task has thrown, as when memory runs out, so the loop's users may never make progress.
  bool faulted() const { return faulted_; }
  // What the first such task threw. Only once it has faulted.
  const std::string& fault() const { return fault_; }
  // For a forked child, which lacks the thread. Its copies of the sockets would keep the parent's
  // connections open, even after the parent's death. This object must then never be destroyed.
  void disown();

 private:
  void serve();

  OsLoop loop_;
  std::string fault_;  // set before faulted_, and only once
  std::atomic<bool> faulted_ = false;
  std::thread thread_;
};

}  // namespace quorra::client
