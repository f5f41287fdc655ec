// A first map of a binned field, or an export, may keep threads busy for seconds. So such reads
// wait here, and leave a thread for the quick ones. See journal/binned-reads.md.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <utility>

namespace quorra::rank {

template <class Job>
class ReadQueue {
 public:
  // `start` hands a job to the threads, which take their work in order. It returns false if nobody
  // wants the answer any more.
  ReadQueue(uint32_t slow_at_once, std::function<bool(Job)> start)
      : room_(slow_at_once), start_(std::move(start)) {}

  void add(Job job, bool is_quick) {
    if (is_quick) return void(start_(std::move(job)));
    slow_.push_back(std::move(job));
    start_slow();
  }

  // Once for each that was started.
  void end(bool was_quick) {
    room_ += !was_quick;
    start_slow();
  }

 private:
  void start_slow() {
    for (; room_ > 0 && !slow_.empty(); slow_.pop_front())
      room_ -= start_(std::move(slow_.front()));
  }

  uint32_t room_;
  std::function<bool(Job)> start_;
  std::deque<Job> slow_;
};

}  // namespace quorra::rank
