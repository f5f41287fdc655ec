#include "platform/os/completions.h"

#include <sys/timerfd.h>

#include <boost/asio/post.hpp>

namespace quorra::inline platform {

void Completions::expect() {
  const std::lock_guard lock(mutex_);
  ++expected_;
  if (expected_ == 1 || alarm_.is_open()) return;
  // Without a descriptor, nothing is made to wait.
  const int timer = timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC | TFD_NONBLOCK);
  if (timer < 0) return;
  alarm_.assign(timer);
  await_alarm();
}

void Completions::add(Task done) {
  const std::lock_guard lock(mutex_);
  const bool alarm_is_set = !waiting_.empty();
  if (done) waiting_.push_back(std::move(done));
  if (--expected_ == 0 || !alarm_.is_open()) {
    if (alarm_is_set) set_alarm({});
    release();
  } else if (!alarm_is_set && !waiting_.empty()) {
    set_alarm(longest_wait_);
  }
}

void Completions::expect_no_more() {
  const std::lock_guard lock(mutex_);
  expected_ = 0;
  release();
}

void Completions::await_alarm() {
  alarm_.async_wait(alarm_.wait_read, [this](boost::system::error_code cancelled) {
    if (cancelled) return;
    const std::lock_guard lock(mutex_);
    set_alarm({});
    release();
    await_alarm();
  });
}

// Zero stops it. Either way it is no longer readable.
void Completions::set_alarm(Duration delay) {
  const itimerspec once{.it_value = {delay / 1s, (delay % 1s).count()}};
  timerfd_settime(alarm_.native_handle(), 0, &once, nullptr);
}

// Each becomes a task of its own, so that one which throws or stops the loop loses no other.
void Completions::release() {
  if (waiting_.empty()) return;
  boost::asio::post(context_, [this, batch = std::exchange(waiting_, {})]() mutable {
    for (Task& done : batch) boost::asio::post(context_, std::move(done));
  });
}

}  // namespace quorra::inline platform
