// A fork copies the locks that other threads hold, such as OpenSSL's, and its child can never take
// them. So a fork waits until no other thread is at work in the library. A signal handler that
// forked would need the locks of the call that it has interrupted, so signals wait too.
#pragma once

namespace quorra::client {

// Says, while it lives, whether this thread is at work in the library. A call is at work except
// while it waits for the study, or is in one of the solver's callbacks. To go to work is to wait
// for any fork, so hold no lock then.
class AtWork {
 public:
  explicit AtWork(bool is_at_work) : was_(become(is_at_work)) {}
  AtWork(const AtWork&) = delete;
  ~AtWork() { become(was_); }

  static void before_fork();
  static void after_fork(bool is_child);

 private:
  static bool become(bool is_at_work);
  const bool was_;
};

}  // namespace quorra::client
