#pragma once

namespace quorra::inline platform {

// A descriptor that becomes readable when a child process ends. It handles SIGCHLD, so a process
// may have only one at a time.
class ChildBell {
 public:
  ChildBell();
  ChildBell(const ChildBell&) = delete;
  ~ChildBell();

  int descriptor() const { return event_; }
  void hush() const;

 private:
  const int event_;
};

}  // namespace quorra::inline platform
