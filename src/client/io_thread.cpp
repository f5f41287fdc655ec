#include "client/io_thread.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <future>
#include <mutex>

#include "client/failure.h"
#include "client/fork_gate.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/signals_blocked.h"

namespace quorra::client {
namespace {

constexpr size_t kMostThreads = 8;

// Holds a thread between two tasks for as long as this lives. There it has no lock that a forked
// child could need, and its loop's list of sockets is exact.
class Pause {
 public:
  explicit Pause(std::shared_ptr<IoThread> io_thread) : io_thread_(std::move(io_thread)) {
    const auto arrived = std::make_shared<std::promise<void>>();
    const std::future<void> arrival = arrived->get_future();
    io_thread_->loop().after({}, [arrived, ended = end_.get_future().share()] {
      arrived->set_value();
      ended.wait();
    });
    arrival.wait();
  }
  ~Pause() { end_.set_value(); }

  IoThread& io_thread() const { return *io_thread_; }

 private:
  const std::shared_ptr<IoThread> io_thread_;
  std::promise<void> end_;
};

// The process's background threads, none of which lives on in a forked child.
class Threads {
 public:
  static Threads& instance() {
    static auto* const threads = new Threads;  // Never destroyed: runs may outlive main().
    return *threads;
  }

  std::shared_ptr<IoThread> idlest() {
    const std::lock_guard lock(mutex_);
    auto& idlest =
        *std::ranges::min_element(all_, {}, [](const auto& one) { return one.use_count(); });
    std::shared_ptr<IoThread> chosen = idlest.lock();
    if (!chosen || chosen->faulted()) idlest = chosen = std::make_shared<IoThread>();
    return chosen;
  }

 private:
  Threads() {
    if (pthread_atfork([] { instance().before_fork(); }, [] { instance().in_parent(); },
                       [] { instance().in_child(); }) != 0) {
      throw std::bad_alloc();
    }
  }

  void before_fork() {
    AtWork::before_fork();
    mutex_.lock();
    for (size_t slot = 0; slot < kMostThreads; ++slot) {
      failure_of([&] {
        if (auto io_thread = all_[slot].lock()) pauses_[slot] = std::make_unique<Pause>(io_thread);
      });
    }
  }

  void in_parent() {
    pauses_ = {};
    mutex_.unlock();
    AtWork::after_fork(false);
  }

  // The pauses are leaked, because to destroy an IoThread is to wait for its thread.
  void in_child() {
    for (std::unique_ptr<Pause>& pause : pauses_) {
      if (pause) pause.release()->io_thread().disown();
    }
    all_ = {};
    mutex_.unlock();
    AtWork::after_fork(true);
  }

  std::mutex mutex_;
  std::array<std::weak_ptr<IoThread>, kMostThreads> all_;
  std::array<std::unique_ptr<Pause>, kMostThreads> pauses_;  // during a fork
};

Threads& threads = Threads::instance();  // before any call that a fork could meet

}  // namespace

std::shared_ptr<IoThread> IoThread::acquire() { return threads.idlest(); }

IoThread::IoThread() {
  const SignalsBlocked blocked;
  thread_ = std::thread([this] { serve(); });
}

IoThread::~IoThread() {
  loop_.stop();
  thread_.join();
}

void IoThread::disown() {
  faulted_ = true;
  for (const int socket : loop_.sockets()) ::close(socket);
}

void IoThread::serve() {
  may_wait_for_descriptors = false;
  pthread_setname_np(pthread_self(), "quorra-send");
  while (std::optional<Failure> failure = failure_of([this] { loop_.run(); })) {
    if (!faulted_) fault_ = std::move(failure->reason);
    faulted_ = true;
  }
}

}  // namespace quorra::client
