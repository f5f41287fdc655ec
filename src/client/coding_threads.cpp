#include "client/coding_threads.h"

#include <atomic>
#include <latch>

#include "client/convert.h"
#include "platform/os/thread_pool.h"

namespace quorra::client {
namespace {

using Work = std::function<void(size_t)>;

// A thread may come to it after the caller has gone, but then finds nothing left.
class Job {
 public:
  Job(size_t count, const Work& work)
      : count_(count), work_(work), failures_(count), unfinished_(std::ssize(failures_)) {}

  void help() {
    const DefaultArithmetic arithmetic;
    for (size_t index = next_++; index < count_; index = next_++) {
      try {
        work_(index);
      } catch (...) {
        failures_[index] = std::current_exception();
      }
      unfinished_.count_down();
    }
  }

  void finish() {
    help();
    unfinished_.wait();
    for (const std::exception_ptr& failure : failures_) {
      if (failure) std::rethrow_exception(failure);
    }
  }

 private:
  const size_t count_;
  const Work& work_;
  std::vector<std::exception_ptr> failures_;
  std::atomic<size_t> next_ = 0;
  std::latch unfinished_;
};

}  // namespace

SlabCoder::Helpers coding_threads(unsigned threads) {
  const auto pool = std::make_shared<ThreadPool>("quorra-code", threads - 1);
  return {threads, [threads, pool](size_t count, const Work& work) {
            const auto job = std::make_shared<Job>(count, work);
            try {
              for (size_t others = std::min<size_t>(threads, count) - 1; others > 0; --others)
                pool->submit([job] { job->help(); });
            } catch (const std::exception&) {
              // With no memory or no thread to be had, the caller does more of the work.
            }
            job->finish();
          }};
}

}  // namespace quorra::client
