#pragma once

#include <condition_variable>
#include <mutex>

#include "platform/env/loop.h"

namespace quorra::inline platform {

// Lets bulk work stand aside for spells of urgent work (journal/housekeeping.md). It waits no
// longer than the calm before the spell had lasted, so it has at least half of all time.
// Thread-safe.
class RightOfWay {
 public:
  explicit RightOfWay(Duration longest_wait) : longest_wait_(longest_wait) {}

  void set_urgent(bool urgent) {
    const std::lock_guard lock(mutex_);
    if (std::exchange(urgent_, urgent) == urgent) return;
    const Time now = Time::clock::now();
    wait_until_ = now + std::min(now - std::exchange(changed_at_, now), longest_wait_);
    changed_.notify_all();
  }

  void give_way() {
    std::unique_lock lock(mutex_);
    changed_.wait_until(lock, Time(wait_until_),
                        [this, spell = changed_at_] { return !urgent_ || changed_at_ != spell; });
  }

 private:
  const Duration longest_wait_;
  std::mutex mutex_;
  std::condition_variable changed_;
  bool urgent_ = false;
  Time changed_at_ = Time::clock::now();
  Time wait_until_;
};

}  // namespace quorra::inline platform
