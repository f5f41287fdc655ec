#include "client/own_process.h"

#include <sys/mman.h>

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

}  // namespace quorra::client
