#pragma once

#include <functional>

#include "protocol/wire/leader_link.h"

namespace quorra::rank {

// Tells the leader that a rank is starting, for as long as that gets on. A rank reads its files
// before it calls, which can take minutes, and a new leader would otherwise take it for dead. One
// whose disk hangs falls silent, and loses its shards like any other silent rank. Give it a loop
// that start_rank() does not block.
class Herald {
 public:
  // `work_done` says how long the rank has worked so far, not counting its waits.
  Herald(Loop& loop, Network& network, Contacts& contacts, RankName rank,
         std::function<Duration()> work_done);

 private:
  void speak();

  const wire::Starting word_;
  const std::function<Duration()> work_done_;
  Duration work_seen_{};
  protocol::LeaderLink leader_;
  Ticker ticker_;
};

}  // namespace quorra::rank
