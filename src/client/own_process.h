#pragma once

#include <unistd.h>

#include <atomic>

namespace quorra::client {

// Tells the process that made this object from its children, which inherit a copy.
class OwnProcess {
 public:
  OwnProcess();

  bool is_current() const { return getpid() == id_; }
  // The same without a system call, which costs as much as all the rest of a small send. It takes a
  // child of vfork for its parent, whose memory that shares.
  bool has_current_memory() const { return (mark_ && *mark_ == id_) || is_current(); }

 private:
  const pid_t id_ = getpid();
  std::atomic<pid_t>* const mark_;
};

// Whether this thread is in a signal handler, which may have interrupted malloc or MPI.
bool is_in_signal_handler();

}  // namespace quorra::client
