#include "solver/background.h"

#include <pthread.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <mutex>

#include "os/signals_blocked.h"
#include "solver/failure.h"

namespace quorra {
namespace {

constexpr size_t kMostThreads = 8;

struct Threads {
  std::mutex mutex;
  pid_t process = 0;
  std::array<std::weak_ptr<Background>, kMostThreads> all;
};

}  // namespace

std::shared_ptr<Background> Background::acquire() {
  static auto* const threads = new Threads;  // Never destroyed: runs may outlive main().
  const std::lock_guard lock(threads->mutex);
  if (std::exchange(threads->process, getpid()) != getpid()) threads->all = {};  // after a fork
  auto& idlest =
      *std::ranges::min_element(threads->all, {}, [](const auto& one) { return one.use_count(); });
  std::shared_ptr<Background> chosen = idlest.lock();
  if (!chosen || chosen->faulted()) idlest = chosen = std::make_shared<Background>();
  return chosen;
}

Background::Background() {
  const SignalsBlocked blocked;
  thread_ = std::thread([this] { serve(); });
}

Background::~Background() {
  loop_.stop();
  thread_.join();
}

void Background::serve() {
  pthread_setname_np(pthread_self(), "quorra-send");
  while (failure_of([this] { loop_.run(); })) faulted_ = true;
}

}  // namespace quorra
