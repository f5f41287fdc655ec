#pragma once

#include "protocol/wire/leader_link.h"

namespace quorra::rank {

// Tells the leader, for as long as it lives, that a rank is starting. A rank reads its files before
// it calls, which can take minutes, and a new leader would otherwise take it for dead. Give it a
// loop that start_rank() does not block.
class Herald {
 public:
  Herald(Loop& loop, Network& network, Contacts& contacts, RankName rank);

 private:
  void speak() { leader_.send(word_); }

  const wire::Starting word_;
  protocol::LeaderLink leader_;
  Ticker ticker_;
};

}  // namespace quorra::rank
