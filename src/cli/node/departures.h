#pragma once

#include "cli/node/node.h"
#include "coordinator/coordinator.h"

namespace quorra::cli {

// Has a leader drain the ranks that the roster says are leaving, as soon as others can take their
// shards. So no command need stay to see to it. Use it on the coordinator's loop.
class Departures {
 public:
  Departures(Loop& loop, coordinator::Coordinator& coordinator, const Node& node);

 private:
  std::set<RankName> waiting() const;
  void begin_next(const protocol::LedgerState* ledger);

  coordinator::Coordinator& coordinator_;
  const Node& node_;
  std::set<RankName> begun_;  // it is not asked again, since the request may have been taken back
  bool busy_ = false;
  Lifetime lifetime_;
  Ticker ticker_;
};

}  // namespace quorra::cli
