#pragma once

#include <deque>
#include <memory>

#include "platform/env/loop.h"

namespace quorra::inline platform {

// Decides when each caller of one listener gets its key exchange, which is nearly all that a new
// link costs. Solvers can ask for more than a thread can do. So the exchanges share the thread with
// the links that are open, and with accepting; and a node of the study goes before every client
// (journal/bugs/handshakes-of-a-crowd-unseat-each-leader.md).
class KeyExchanges {
 public:
  static constexpr int kMostPerTurn = 32;

  explicit KeyExchanges(Loop& loop) : loop_(loop) {}

  // Calls `exchange` in a later turn of the loop, unless the handle is dropped first.
  [[nodiscard]] std::shared_ptr<void> add(bool for_node, Task exchange);

 private:
  struct Waiting {
    Time since;
    std::weak_ptr<Task> exchange;
  };

  void await_turn();
  void take_turn(Duration share);
  std::shared_ptr<Task> take_next(std::deque<Waiting>& queue);

  Loop& loop_;
  std::deque<Waiting> nodes_, clients_;
  bool awaiting_turn_ = false;
  Lifetime lifetime_;
};

}  // namespace quorra::inline platform
