#include "coordinator/log/missing_votes.h"

#include <algorithm>

namespace quorra::coordinator {
namespace {

using protocol::Vote;

Vote vote_of(const LeaderContext& context, const RankSessions& sessions, const RankName& name) {
  if (!sessions.views().contains(name)) return Vote::kAbsent;
  const RankView& rank = sessions.at(name);
  const bool silent = context.serving() && rank.down() && !sessions.follows(rank);
  if (rank.channel_id == 0 || silent || !rank.report.problem.empty()) return Vote::kAbsent;
  if (rank.report.head.index == 0) return Vote::kEmpty;
  return protocol::heard(sessions.caught_up(rank));
}

}  // namespace

std::vector<MissingVote> missing_votes(const LeaderContext& context, const RankSessions& sessions) {
  const protocol::LedgerState& ledger = context.appended();
  const auto vote = [&](const RankName& name) { return vote_of(context, sessions, name); };
  const auto is_absent = [&](const RankName& name) { return vote(name) == Vote::kAbsent; };

  std::map<RankName, std::string> hosts;  // of the missing
  bool certain = true;
  for (const protocol::VoterSet& set : context.ledger.voter_sets()) {
    certain &= !set.is_quorum([&](auto& name) { return vote(name) != Vote::kCaughtUp; });
    if (set.is_safe_quorum(vote)) continue;
    for (size_t i = 0; i < set.voters.size(); ++i) {
      if (is_absent(set.voters[i])) hosts[set.voters[i]] = set.hosts[i];
    }
  }
  if (hosts.empty()) return {};

  bool has_every_shard = true;
  for (ShardId shard = 0; shard < ledger.shards(); ++shard)
    has_every_shard &= !std::ranges::all_of(ledger.holders(shard), is_absent);

  std::map<std::string, bool> helps;  // by host
  std::vector<MissingVote> missing;
  for (const auto& [rank, host] : hosts) {
    const auto if_replaced = [&, &there = host](const RankName& name) {
      return hosts.contains(name) && hosts.at(name) == there ? Vote::kEmpty : vote(name);
    };
    if (!helps.contains(host)) {
      helps[host] =
          has_every_shard && std::ranges::all_of(context.ledger.voter_sets(), [&](const auto& set) {
            return set.is_safe_quorum(if_replaced);
          });
    }
    missing.push_back({rank, helps[host], helps[host] && certain});
  }
  return missing;
}

}  // namespace quorra::coordinator
