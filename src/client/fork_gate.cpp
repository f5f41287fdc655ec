#include "client/fork_gate.h"

#include <openssl/crypto.h>
#include <pthread.h>

#include <atomic>
#include <climits>
#include <csignal>
#include <thread>

namespace quorra::client {
namespace {

std::atomic<int> workers = 0, forks = 0;
thread_local std::atomic<bool> works = false;
thread_local sigset_t solvers_mask;

// All but those of a fault, which cannot wait.
sigset_t signals_that_may_wait() {
  sigset_t signals;
  sigfillset(&signals);
  for (const int fault : {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTRAP, SIGSYS, SIGABRT})
    sigdelset(&signals, fault);
  return signals;
}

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
    const sigset_t signals = signals_that_may_wait();
    pthread_sigmask(SIG_BLOCK, &signals, &solvers_mask);
    [[maybe_unused]] thread_local const int once = pthread_setspecific(kAtThreadsEnd, &workers);
    works.store(true, std::memory_order_release);
    for (++workers; forks > 0; ++workers) {
      --workers;
      while (forks > 0) nap();
    }
  } else {
    --workers;
    works.store(false, std::memory_order_release);
    pthread_sigmask(SIG_SETMASK, &solvers_mask, nullptr);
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
