// Preloaded by scripts/shake. It stalls the `quorra` program at random, at the moments when its
// processes meet each other, so that a race of microseconds becomes one of tenths of a second.
#include <dlfcn.h>
#include <sys/random.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cerrno>
#include <csignal>
#include <cstdio>
#include <string_view>

namespace {

constexpr unsigned kLongestStallUs = 300'000;

thread_local int last_pipe = -1;

void stall(unsigned percent) {
  if (std::string_view(program_invocation_short_name) != "quorra") return;
  const int error = errno;
  unsigned dice[2];
  if (getrandom(dice, sizeof dice, 0) > 0 && dice[0] % 100 < percent) {
    usleep(dice[1] % kLongestStallUs);
  }
  errno = error;
}

// Calls the C library's function, and may stall before and after it.
template <class... Arguments>
int shaken(const char* name, unsigned percent, Arguments... arguments) {
  stall(percent);
  const int result = reinterpret_cast<int (*)(Arguments...)>(dlsym(RTLD_NEXT, name))(arguments...);
  stall(percent);
  return result;
}

[[gnu::constructor]] void at_start() { stall(40); }
[[gnu::destructor]] void at_end() { stall(20); }

}  // namespace

#pragma GCC visibility push(default)
extern "C" {

int rename(const char* from, const char* to) noexcept { return shaken("rename", 8, from, to); }
int fsync(int file) { return shaken("fsync", 2, file); }
int fdatasync(int file) { return shaken("fdatasync", 1, file); }
int kill(pid_t pid, int number) noexcept { return shaken("kill", 15, pid, number); }
int bind(int socket, const sockaddr* address, socklen_t size) noexcept {
  return shaken("bind", 15, socket, address, size);
}
int connect(int socket, const sockaddr* address, socklen_t size) {
  return shaken("connect", 2, socket, address, size);
}
// vfork cannot be wrapped. start_process opens a pipe just before it, and closes it just after
// exec.
int pipe2(int ends[2], int flags) noexcept {
  stall(20);
  const int result = syscall(SYS_pipe2, ends, flags);
  if (result == 0) last_pipe = ends[0];
  return result;
}
int close(int file) {
  if (file == last_pipe) {
    last_pipe = -1;
    stall(20);
  }
  static const auto next = reinterpret_cast<int (*)(int)>(dlsym(RTLD_NEXT, "close"));
  return next(file);
}
}
#pragma GCC visibility pop
