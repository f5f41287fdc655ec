#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/steady_timer.hpp>

#include "platform/os/os_loop.h"

namespace quorra::inline platform {

// Calls `task` once, unless it is destroyed first. A guarded Loop::after() does that too, but still
// wakes the loop, which is dear for a time limit that is set often and is hardly ever reached.
class Timer {
 public:
  Timer(OsLoop& loop, Duration delay, Task task) : timer_(loop.context(), delay) {
    if (delay <= Duration::zero()) {
      loop.after({}, lifetime_.guard(std::move(task)));
    } else {
      timer_.async_wait(
          lifetime_.guard([task = std::move(task)](boost::system::error_code) { task(); }));
    }
  }

 private:
  asio::steady_timer timer_;
  Lifetime lifetime_;
};

}  // namespace quorra::inline platform
