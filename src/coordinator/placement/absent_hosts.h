#pragma once

#include <map>
#include <string>

#include "coordinator/rank_sessions.h"

namespace quorra::coordinator {

// Decides which ranks are down only because their whole host is, and may soon be back. Those stay
// among their shards' holders, so that they can catch up in place. The new copies are made all the
// same, and only wait to be placed (journal/absent-hosts.md).
class AbsentHosts {
 public:
  AbsentHosts(const LeaderContext& context, RankSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // Sets RankView::awaited.
  void step();

 private:
  bool can_lose_another_host() const;

  const LeaderContext& context_;
  RankSessions& sessions_;
  // For each host, from when none of its holders was up until none is down.
  std::map<std::string, Time, std::less<>> absent_since_;
};

}  // namespace quorra::coordinator
