#include "platform/os/thread_pool.h"

#include <pthread.h>
#include <sys/resource.h>

#include <system_error>

#include "platform/os/signals_blocked.h"

namespace quorra::inline platform {

void ThreadPool::submit(Task task) {
  {
    std::lock_guard lock(mutex_);
    queue_.push_back(std::move(task));
    if (queue_.size() > idle_ && threads_.size() < most_threads_) start_thread();
  }
  wake_.notify_one();
}

void ThreadPool::finish() {
  std::deque<Task> dropped;
  {
    std::lock_guard lock(mutex_);
    dropped.swap(queue_);
    finishing_ = true;
  }
  wake_.notify_all();
  threads_.clear();
  finishing_ = false;
}

void ThreadPool::start_thread() {
  const SignalsBlocked blocked;
  try {
    threads_.emplace_back([this] { serve(); });
  } catch (const std::system_error&) {
    if (threads_.empty()) throw;  // Otherwise the threads that exist will do the work.
  }
}

void ThreadPool::serve() {
  pthread_setname_np(pthread_self(), name_);
  // On Linux this affects the calling thread alone.
  setpriority(PRIO_PROCESS, 0, getpriority(PRIO_PROCESS, 0) + extra_niceness_);
  while (true) {
    std::unique_lock lock(mutex_);
    ++idle_;
    wake_.wait(lock, [this] { return finishing_ || !queue_.empty(); });
    --idle_;
    if (finishing_) return;
    const Task task = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    task();
  }
}

}  // namespace quorra::inline platform
