#include "coordinator/copies.h"

#include <algorithm>
#include <functional>

namespace quorra::coordinator {

std::optional<Epoch> Copies::stored(const RankView& rank, ShardId shard) const {
  return stored_in(rank, rank.holding(shard));
}

std::optional<Epoch> Copies::stored_in(const RankView& rank, const wire::Holding* holding) const {
  if (!rank.up() || !holding || holding->stored > ledger_.epoch()) return std::nullopt;
  return holding->stored + ledger_.appended(holding->stored + 1, holding->prepared);
}

std::vector<ShardId> Copies::troubled(uint32_t replicas) const {
  std::vector<uint32_t> sound(ledger_.shards());
  for (const auto& [name, load] : ledger_.loads()) {
    const RankView& rank = ranks_.at(name);
    if (rank.shed || rank.report.head.index < ledger_.placement_version()) continue;
    for_each_held(rank, [&](ShardId shard, bool is_primary, const wire::Holding* holding) {
      sound[shard] += stored_in(rank, holding) == ledger_.epoch() &&
                      (!is_primary || holding->loaded >= holding->stored);
    });
  }
  std::vector<ShardId> shards;
  for (ShardId shard = 0; shard < ledger_.shards(); ++shard) {
    if (sound[shard] < std::max<size_t>(replicas, ledger_.holders(shard).size()))
      shards.push_back(shard);
  }
  return shards;
}

bool Copies::sufficient(const RankView& rank, ShardId shard) const {
  const std::optional<Epoch> epoch = stored(rank, shard);
  return epoch && ranks_.has_keepers_after(ledger_, *epoch, shard);
}

bool Copies::rebuildable(ShardId shard) const {
  for (const RankName& holder : ledger_.holders(shard)) {
    if (sufficient(ranks_.at(holder), shard)) return true;
  }
  std::optional<Epoch> furthest;
  for (const auto& [name, rank] : ranks_) furthest = std::max(furthest, stored(rank, shard));
  return furthest && ranks_.has_keepers_after(ledger_, *furthest, shard);
}

bool Copies::are_rebuildable(uint32_t replicas) const {
  return std::ranges::all_of(troubled(replicas), std::bind_front(&Copies::rebuildable, this));
}

bool Copies::is_ahead_of_a_holder(const RankView& rank, ShardId shard) const {
  if (!are_checked(shard)) return stored(rank, shard) > 0;
  return std::ranges::any_of(ledger_.holders(shard), [&](const RankName& holder) {
    // The status may be asked for before a new member has its view.
    const std::optional<Epoch> has =
        ranks_.contains(holder) ? stored(ranks_.at(holder), shard) : std::nullopt;
    return has.value_or(0) < stored(rank, shard).value_or(0);
  });
}

bool Copies::are_checked() const {
  bool checked = true;
  for (const auto& [name, rank] : ranks_) {
    for_each_held(rank, [&](ShardId, bool, const wire::Holding* holding) {
      checked &= !holding || !holding->unchecked;
    });
  }
  return checked;
}

bool Copies::are_checked(ShardId shard) const {
  return std::ranges::none_of(ledger_.holders(shard), [&](const RankName& holder) {
    const wire::Holding* holding =
        ranks_.contains(holder) ? ranks_.at(holder).holding(shard) : nullptr;
    return holding && holding->unchecked;
  });
}

Epoch Copies::replicated(Epoch published, uint32_t replicas) const {
  Epoch least = published;
  for (const ShardId shard : troubled(replicas)) {
    if (least > 0) least = replicated_of(shard, least, replicas);
  }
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
