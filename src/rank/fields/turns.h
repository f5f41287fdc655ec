#pragma once

#include <condition_variable>
#include <cstdint>
#include <mutex>

namespace quorra::rank {

// A mutex that serves its callers in order, so that a long count cannot keep a read out.
class Turns {
 public:
  void lock() {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [this, own = given_++] { return served_ == own; });
  }
  void unlock() {
    const std::lock_guard lock(mutex_);
    ++served_;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  uint64_t given_ = 0, served_ = 0;
};

}  // namespace quorra::rank
