#pragma once

#include <pthread.h>

#include <csignal>

namespace quorra::inline platform {

// Blocks every signal on this thread while it lives. A new thread inherits its creator's mask, so
// one that begins meanwhile has no moment when it could take a signal.
class SignalsBlocked {
 public:
  SignalsBlocked() {
    sigset_t all;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before_);
  }
  ~SignalsBlocked() { pthread_sigmask(SIG_SETMASK, &before_, nullptr); }

 private:
  sigset_t before_;
};

}  // namespace quorra::inline platform
