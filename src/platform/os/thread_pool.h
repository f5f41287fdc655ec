#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>
#include <vector>

#include "platform/env/loop.h"

namespace quorra::inline platform {

// Runs tasks, first come first served, on threads that start on demand and block all signals.
class ThreadPool {
 public:
  // `name`, of at most 15 characters, is what top and perf show.
  ThreadPool(const char* name, unsigned most_threads, int extra_niceness = 0)
      : name_(name), most_threads_(most_threads), extra_niceness_(extra_niceness) {}
  ~ThreadPool() { finish(); }

  void submit(Task task);
  // Waits for the tasks that have begun, and drops the others. The pool can be used again.
  void finish();

 private:
  void start_thread();
  void serve();

  const char* const name_;
  const unsigned most_threads_;
  const int extra_niceness_;
  std::mutex mutex_;
  std::condition_variable wake_;
  std::deque<Task> queue_;
  std::vector<std::jthread> threads_;
  size_t idle_ = 0;
  bool finishing_ = false;
};

}  // namespace quorra::inline platform
