#include "client/background.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <future>
#include <mutex>

#include "client/failure.h"
#include "platform/os/signals_blocked.h"

namespace quorra {
namespace {

constexpr size_t kMostThreads = 8;

// Holds a thread between two tasks for as long as this lives. There it has no lock that a forked
// child could need, and its loop's list of sockets is exact.
class Pause {
 public:
  explicit Pause(std::shared_ptr<Background> background) : background_(std::move(background)) {
    const auto arrived = std::make_shared<std::promise<void>>();
    const std::future<void> arrival = arrived->get_future();
    background_->loop().after({}, [arrived, ended = end_.get_future().share()] {
      arrived->set_value();
      ended.wait();
    });
    arrival.wait();
  }
  ~Pause() { end_.set_value(); }

  Background& background() const { return *background_; }

 private:
  const std::shared_ptr<Background> background_;
  std::promise<void> end_;
};

// The process's background threads, none of which lives on in a forked child.
class Threads {
 public:
  static Threads& instance() {
    static auto* const threads = new Threads;  // Never destroyed: runs may outlive main().
    return *threads;
  }

  std::shared_ptr<Background> idlest() {
    const std::lock_guard lock(mutex_);
    auto& idlest =
        *std::ranges::min_element(all_, {}, [](const auto& one) { return one.use_count(); });
    std::shared_ptr<Background> chosen = idlest.lock();
    if (!chosen || chosen->faulted()) idlest = chosen = std::make_shared<Background>();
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
    mutex_.lock();
    for (size_t slot = 0; slot < kMostThreads; ++slot) {
      failure_of([&] {
        if (auto background = all_[slot].lock())
          pauses_[slot] = std::make_unique<Pause>(background);
      });
    }
  }

  void in_parent() {
    pauses_ = {};
    mutex_.unlock();
  }

  // The pauses are leaked, because to destroy a Background is to wait for its thread.
  void in_child() {
    for (std::unique_ptr<Pause>& pause : pauses_) {
      if (pause) pause.release()->background().disown();
    }
    all_ = {};
    mutex_.unlock();
  }

  std::mutex mutex_;
  std::array<std::weak_ptr<Background>, kMostThreads> all_;
  std::array<std::unique_ptr<Pause>, kMostThreads> pauses_;  // during a fork
};

}  // namespace

std::shared_ptr<Background> Background::acquire() { return Threads::instance().idlest(); }

Background::Background() {
  const SignalsBlocked blocked;
  thread_ = std::thread([this] { serve(); });
}

Background::~Background() {
  loop_.stop();
  thread_.join();
}

void Background::disown() {
  faulted_ = true;
  for (const int socket : loop_.sockets()) ::close(socket);
}

void Background::serve() {
  pthread_setname_np(pthread_self(), "quorra-send");
  while (failure_of([this] { loop_.run(); })) faulted_ = true;
}

}  // namespace quorra
