#pragma once

#include "coordinator/rank_sessions.h"

namespace quorra::coordinator {

// The voters for want of which there is no safe quorum, and what replacing them would do. It is
// advice for `quorra drain`: whether the study then goes on is still for the quorums to say.
std::vector<MissingVote> missing_votes(const LeaderContext& context, const RankSessions& sessions);

}  // namespace quorra::coordinator
