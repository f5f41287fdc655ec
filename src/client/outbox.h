#pragma once

#include <mutex>
#include <vector>

#include "client/transport/retention.h"
#include "platform/env/loop.h"

namespace quorra::client {

// Passes slabs from the solver's thread to the loop's, in order. A slab that follows a pause goes
// at once. Those that come in quick succession go together, because waking a thread, and through
// it a server, costs as much as sending 100 kB does (journal/client-cost.md).
class Outbox {
 public:
  using Deliver = std::function<void(std::vector<SlabValues>)>;

  // No slab waits for longer than this, nor once so many bytes do.
  static constexpr Duration kLongestWait = 50ms;
  static constexpr size_t kEnoughBytes = 4 << 20;

  // `deliver` is called on the loop, which is also where to destroy this.
  Outbox(Loop& loop, Deliver deliver) : loop_(loop), deliver_(std::move(deliver)) {}

  // Any one thread may call it. An `urgent` slab waits for nothing, and takes earlier ones along.
  void put(SlabValues slab, bool urgent);
  // On the loop. Delivers all that waits.
  void empty_out();

 private:
  void keep_watch();

  Loop& loop_;
  const Deliver deliver_;
  std::mutex mutex_;
  std::vector<SlabValues> waiting_;
  size_t waiting_bytes_ = 0;
  bool watched_ = false;  // the loop is going to look, without being woken
  Lifetime lifetime_;
};

}  // namespace quorra::client
