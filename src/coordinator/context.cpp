#include "coordinator/context.h"

namespace quorra::coordinator {

uint32_t LeaderContext::replicas_reached(const protocol::LedgerState& ledger) const {
  if (ledger.loads().empty()) return config.replicas;
  size_t fewest = config.replicas;
  for (ShardId shard = 0; shard < ledger.shards(); ++shard)
    fewest = std::min(fewest, ledger.holders(shard).size());
  return static_cast<uint32_t>(fewest);
}

bool LeaderContext::is_safe_quorum(
    const protocol::VoterSet& voter_set,
    const std::function<protocol::Vote(const RankName&)>& vote_of) const {
  if (voter_set.is_safe_quorum(config.replicas, vote_of)) return true;
  const uint32_t former = replicas_for_quorums();
  return former < config.replicas && voter_set.is_quorum(former, [&](const RankName& voter) {
    return vote_of(voter) == protocol::Vote::kCaughtUp;
  });
}

}  // namespace quorra::coordinator
