#include "platform/os/key_exchanges.h"

namespace quorra::inline platform {
namespace {

// Once the oldest has waited this long, the newest go first. Otherwise an overloaded listener would
// serve only those that are about to hang up and call again.
constexpr Duration kOrderlyWait = 250ms;

}  // namespace

std::shared_ptr<void> KeyExchanges::add(bool for_node, Task exchange) {
  const auto handle = std::make_shared<Task>(std::move(exchange));
  (for_node ? nodes_ : clients_).push_back({loop_.now(), handle});
  await_turn();
  return handle;
}

// The exchanges get as long as all the rest of the turn took, so neither can starve the other.
void KeyExchanges::await_turn() {
  if (std::exchange(awaiting_turn_, true)) return;
  loop_.after({}, lifetime_.guard([this, since = loop_.now()] { take_turn(loop_.now() - since); }));
}

void KeyExchanges::take_turn(Duration share) {
  awaiting_turn_ = false;
  const Time until = loop_.now() + share;
  for (int done = 0; done == 0 || (done < kMostPerTurn && loop_.now() < until); ++done) {
    std::shared_ptr<Task> exchange = take_next(nodes_);
    if (!exchange) exchange = take_next(clients_);
    if (!exchange) return;
    (*exchange)();
  }
  await_turn();
}

std::shared_ptr<Task> KeyExchanges::take_next(std::deque<Waiting>& queue) {
  while (!queue.empty()) {
    const Waiting& oldest = queue.front();
    const bool in_order = oldest.exchange.expired() || loop_.now() - oldest.since < kOrderlyWait;
    std::shared_ptr<Task> exchange = (in_order ? oldest : queue.back()).exchange.lock();
    in_order ? queue.pop_front() : queue.pop_back();
    if (exchange) return exchange;
  }
  return nullptr;
}

}  // namespace quorra::inline platform
