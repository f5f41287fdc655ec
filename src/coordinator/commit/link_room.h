#pragma once

#include <map>

#include "coordinator/rank_sessions.h"

namespace quorra::coordinator {

// How many more links from solvers each rank has descriptors for. An attempt needs links to every
// primary, so it is given all of them or none. Make a new one for each step of the leader.
class LinkRoom {
 public:
  LinkRoom(const LeaderContext& context, const RankSessions& sessions)
      : context_(context), sessions_(sessions) {}

  // A rank without room for an attempt with so many senders, if there is one. The first attempt
  // always fits.
  std::optional<RankName> full_rank(uint32_t senders);
  void take(uint32_t senders, size_t attempts = 1);

 private:
  using Links = std::map<RankName, uint64_t>;
  const Links& links_of(uint32_t senders);

  const LeaderContext& context_;
  const RankSessions& sessions_;
  std::map<uint32_t, Links> by_senders_;
  Links taken_;
};

}  // namespace quorra::coordinator
