#pragma once

#include <ctime>

namespace quorra {

// User and system time of the calling thread.
inline double thread_nanoseconds() {
  timespec time;
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return time.tv_sec * 1e9 + time.tv_nsec;
}

}  // namespace quorra
