#include "coordinator/copies.h"

#include <algorithm>

namespace quorra::coordinator {

std::optional<Epoch> Copies::stored(const RankView& rank, ShardId shard) const {
  const wire::Holding* holding = rank.up() ? rank.holding(shard) : nullptr;
  if (!holding || holding->stored > ledger_.epoch()) return std::nullopt;
  return holding->stored + ledger_.appended(holding->stored + 1, holding->prepared);
}

bool Copies::kept_after(Epoch epoch, ShardId shard) const {
  const auto is_kept = [&](RunId run) {
    return !ranks_.keepers(ledger_.counted_token(run), shard).empty();
  };
  return std::ranges::all_of(ledger_.runs_between(epoch, ledger_.epoch()), is_kept);
}

bool Copies::sufficient(const RankView& rank, ShardId shard) const {
  const std::optional<Epoch> epoch = stored(rank, shard);
  return epoch && kept_after(*epoch, shard);
}

bool Copies::rebuildable(ShardId shard) const {
  for (const RankName& holder : ledger_.holders(shard)) {
    if (stored(ranks_.at(holder), shard) == ledger_.epoch()) return true;
  }
  std::optional<Epoch> furthest;
  for (const auto& [name, rank] : ranks_) furthest = std::max(furthest, stored(rank, shard));
  return furthest && kept_after(*furthest, shard);
}

bool Copies::is_ahead_of_a_holder(const RankView& rank, ShardId shard) const {
  return std::ranges::any_of(ledger_.holders(shard), [&](const RankName& holder) {
    // The status may be asked for before a new member has its view.
    const std::optional<Epoch> has =
        ranks_.contains(holder) ? stored(ranks_.at(holder), shard) : std::nullopt;
    return has.value_or(0) < stored(rank, shard).value_or(0);
  });
}

Epoch Copies::replicated(Epoch published, uint32_t replicas) const {
  Epoch least = published;
  for (ShardId shard = 0; shard < ledger_.shards() && least > 0; ++shard)
    least = replicated_of(shard, least, replicas);
  return least;
}

Epoch Copies::replicated_of(ShardId shard, Epoch published, uint32_t replicas) const {
  if (ledger_.holders(shard).size() < replicas) return 0;
  Epoch least = published;
  for (const RankName& holder : ledger_.holders(shard)) {
    const RankView& rank = ranks_.at(holder);
    // Under an older placement it may still obey an old order to delete this copy.
    if (rank.report.head.index < ledger_.placement_version()) return 0;
    least = std::min(least, stored(rank, shard).value_or(0));
  }
  return least;
}

}  // namespace quorra::coordinator
