#include "client/own_process.h"

#include <sys/mman.h>
#include <unwind.h>

#include <new>

namespace quorra::client {
namespace {

// The kernel zeroes it in every child, even one that runs no handlers of pthread_atfork. It is null
// before Linux 4.14.
std::atomic<pid_t>* const kMark = [] {
  constexpr size_t kSize = sizeof(std::atomic<pid_t>);
  void* page = mmap(nullptr, kSize, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  const bool is_wiped = page != MAP_FAILED && madvise(page, kSize, MADV_WIPEONFORK) == 0;
  return is_wiped ? new (page) std::atomic<pid_t> : nullptr;
}();

}  // namespace

OwnProcess::OwnProcess() : mark_(kMark) {
  if (mark_) *mark_ = id_;
}

bool is_in_signal_handler() {
  const auto look = [](_Unwind_Context* frame, void* found) {
    _Unwind_GetIPInfo(frame, static_cast<int*>(found));
    return *static_cast<int*>(found) ? _URC_END_OF_STACK : _URC_NO_REASON;
  };
  int was_interrupted = 0;
  _Unwind_Backtrace(look, &was_interrupted);
  return was_interrupted != 0;
}

}  // namespace quorra::client
