#include "simulated/world.h"

#include <algorithm>
#include <bit>

namespace quorra::simulated {

void World::after(Duration delay, Task task) {
  events_.push_back({now_ + std::max(delay, Duration{}), scheduled_++, std::move(task)});
  std::push_heap(events_.begin(), events_.end(), later);
}

void World::run_for(Duration duration) {
  run_until([] { return false; }, duration);
}

bool World::run_until(const std::function<bool()>& condition, Duration limit) {
  const Time deadline = deadline_ = now_ + limit;
  while (!condition()) {
    if (events_.empty() || events_.front().due > deadline) {
      now_ = deadline;
      return false;
    }
    std::pop_heap(events_.begin(), events_.end(), later);
    const Event event = std::move(events_.back());
    events_.pop_back();
    now_ = std::max(now_, event.due);
    mix_into_fingerprint(now_.time_since_epoch().count() + event.order);
    event.task();
  }
  return true;
}

Duration World::around(Duration typical) {
  const int64_t longest = typical.count() * (chance(stall_chance) ? 40 : 2);
  return Duration(below(longest + 1));
}

void World::mix_into_fingerprint(uint64_t value) {
  fingerprint_ = std::rotl(fingerprint_ ^ value, 23) * 0x9e3779b97f4a7c15;
}

}  // namespace quorra::simulated
