// The reads that wait for a thread. A first map of a binned field, or an export, may keep the
// threads busy for seconds, so quick reads go before those. See journal/binned-reads.md.
#pragma once

#include <deque>
#include <mutex>
#include <utility>

#include "platform/base/errors.h"

namespace quorra::rank {

// Thread-safe. Each kind keeps its order.
template <class Job>
class ReadQueue {
 public:
  // After so many quick reads in a row, a slow one has its turn.
  static constexpr uint32_t kMostOvertaking = 8;

  void push(Job job, bool is_quick) {
    const std::lock_guard lock(mutex_);
    (is_quick ? quick_ : slow_).push_back(std::move(job));
  }

  // Once for each push().
  Job pop() {
    const std::lock_guard lock(mutex_);
    const bool is_slow = !slow_.empty() && (quick_.empty() || overtaking_ == kMostOvertaking);
    overtaking_ = is_slow || slow_.empty() ? 0 : overtaking_ + 1;
    std::deque<Job>& jobs = is_slow ? slow_ : quick_;
    QUORRA_CHECK(!jobs.empty());
    Job job = std::move(jobs.front());
    jobs.pop_front();
    return job;
  }

 private:
  std::mutex mutex_;
  std::deque<Job> quick_, slow_;
  uint32_t overtaking_ = 0;
};

}  // namespace quorra::rank
