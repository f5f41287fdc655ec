#pragma once

#include <gtest/gtest.h>

#include <filesystem>
#include <functional>

#include "platform/os/os_loop.h"
#include "unit/scratch.h"

namespace quorra::inline platform {

// Runs the loop until `done`. False if that takes so long that it will surely never happen.
[[nodiscard]] inline bool run_until(OsLoop& loop, const std::function<bool()>& done,
                                    Duration timeout = 90s) {
  const Time deadline = loop.now() + timeout;
  while (!done()) {
    if (loop.now() > deadline) return false;
    loop.after(2ms, [&loop] { loop.stop(); });
    loop.run();
  }
  return true;
}

inline void run_for(OsLoop& loop, Duration duration) {
  std::ignore = run_until(
      loop, [] { return false; }, duration);
}

}  // namespace quorra::inline platform
