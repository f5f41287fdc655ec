#include "client/outbox.h"

#include <utility>

namespace quorra::client {

void Outbox::put(SlabValues slab, bool urgent) {
  std::unique_lock lock(mutex_);
  const bool was_enough = waiting_bytes_ >= kEnoughBytes;
  waiting_bytes_ += slab.values.size();
  waiting_.push_back(std::move(slab));
  const bool due = urgent || (!was_enough && waiting_bytes_ >= kEnoughBytes);
  const bool watched = std::exchange(watched_, true);
  lock.unlock();
  if (!watched) {
    loop_.after({}, lifetime_.guard([this] { keep_watch(); }));
  } else if (due) {
    loop_.after({}, lifetime_.guard([this] { empty_out(); }));
  }
}

void Outbox::empty_out() {
  std::unique_lock lock(mutex_);
  std::vector<SlabValues> slabs = std::exchange(waiting_, {});
  waiting_.reserve(slabs.size());
  waiting_bytes_ = 0;
  lock.unlock();
  if (!slabs.empty()) deliver_(std::move(slabs));
}

void Outbox::keep_watch() {
  {
    const std::lock_guard lock(mutex_);
    watched_ = !waiting_.empty();
    if (!watched_) return;
  }
  loop_.after(kLongestWait, lifetime_.guard([this] { keep_watch(); }));
  empty_out();
}

}  // namespace quorra::client
