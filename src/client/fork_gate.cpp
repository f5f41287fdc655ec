#include "client/fork_gate.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <climits>
#include <thread>

namespace quorra::client {
namespace {

std::atomic<int> workers = 0, forks = 0;
// Set before `workers` rises and cleared after it falls, since a signal handler may fork between.
thread_local std::atomic<bool> works = false;

// OpenSSL takes a lock as each thread ends. This key is older than its own, so it goes first.
const pthread_key_t kAtThreadsEnd = [] {
  pthread_key_t key = PTHREAD_KEYS_MAX;
  pthread_key_create(&key, [](void*) {
    const AtWork at_work(true);
    OPENSSL_thread_stop();
  });
  return key;
}();

void nap() { std::this_thread::sleep_for(std::chrono::microseconds(200)); }

}  // namespace

bool AtWork::become(bool is_at_work) {
  if (works == is_at_work) return is_at_work;
  if (is_at_work) {
    [[maybe_unused]] thread_local const int once = pthread_setspecific(kAtThreadsEnd, &workers);
    works.store(true, std::memory_order_release);
    for (++workers; forks > 0; ++workers) {
      --workers;
      while (forks > 0) nap();
    }
  } else {
    --workers;
    works.store(false, std::memory_order_release);
  }
  return !is_at_work;
}

void AtWork::before_fork() {
  ++forks;
  while (workers > (works ? 1 : 0)) nap();
}

void AtWork::after_fork(bool is_child) {
  --forks;
  if (is_child) workers = forks = 0;
}

}  // namespace quorra::client
