#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/posix/stream_descriptor.hpp>
#include <mutex>
#include <vector>

#include "platform/env/loop.h"

namespace quorra::inline platform {

// Hands the callbacks of one lane's finished work to the loop, several at a time. They wait until
// the lane has no more work, or the first of them has waited for `longest_wait`.
class Completions {
 public:
  Completions(boost::asio::io_context& context, Duration longest_wait)
      : context_(context), longest_wait_(longest_wait), alarm_(context) {}

  // On the loop's thread, before the work is handed to another.
  void expect();
  // On any thread, once for each expect(). `done` may be null.
  void add(Task done);
  // The work that has not called add() has been dropped.
  void expect_no_more();

 private:
  void await_alarm();
  void set_alarm(Duration delay);
  void release();

  boost::asio::io_context& context_;
  const Duration longest_wait_;
  // A timerfd. Unlike Asio's timers, another thread can set it without waking the loop.
  boost::asio::posix::stream_descriptor alarm_;
  std::mutex mutex_;
  size_t expected_ = 0;
  std::vector<Task> waiting_;
};

}  // namespace quorra::inline platform
