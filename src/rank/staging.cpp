#include "rank/staging.h"

#include <algorithm>
#include <unordered_set>

namespace quorra {

std::vector<Token> Staging::choose(const Demand& demand, size_t capacity) const {
  std::vector<Token> chosen;
  std::unordered_set<Token> taken;
  enum Who { kAnyone, kOnlyTenants };
  const auto take = [&](std::span<const Token> tokens, Who who, size_t limit) {
    for (Token token : tokens) {
      if (chosen.size() >= limit) return;
      if ((who == kAnyone || slots_.contains(token)) && taken.insert(token).second) {
        chosen.push_back(token);
      }
    }
  };
  // Only the first sealed attempts may evict others: eviction wastes what was sent.
  const size_t urgent = std::min(demand.sealed.size(), std::max<size_t>(1, capacity / 2));
  take(demand.proposed, kOnlyTenants, capacity);
  take(demand.pinned, kAnyone, capacity);
  take(std::span(demand.sealed).first(urgent), kAnyone, capacity);
  take(demand.sealed, kOnlyTenants, capacity);
  take(demand.streaming, kOnlyTenants, capacity);
  take(demand.sealed, kAnyone, capacity);
  // Some room stays free, so that an attempt which seals without a slot need evict nobody.
  take(demand.streaming, kAnyone, capacity - capacity / 4);
  return chosen;
}

void Staging::allot(std::vector<ShardId> primaries, const Demand& demand) {
  if (primaries != primaries_) {
    primaries_ = std::move(primaries);
    slot_bytes_ = 0;
    for (ShardId shard : primaries_) slot_bytes_ += layout_.run_bytes({shard, shard + 1});
    for (auto& [token, slot] : slots_) fit_to_primaries(slot);
  }
  const size_t capacity = primaries_.empty() ? 0 : std::max<uint64_t>(1, budget_ / slot_bytes_);
  std::map<Token, Slot> kept;
  for (Token token : choose(demand, capacity)) {
    if (auto node = slots_.extract(token)) {
      kept.insert(std::move(node));
    } else {
      fit_to_primaries(kept[token] = {.tenancy = ++tenancies_});
    }
  }
  for (const auto& [token, slot] : slots_) {
    evictions_ += std::ranges::count(demand.streaming, token) > 0;
  }
  slots_ = std::move(kept);
}

void Staging::fit_to_primaries(Slot& slot) const {
  std::erase_if(slot.parts, [this](const auto& part) {
    return !std::ranges::binary_search(primaries_, part.first);
  });
  slot.whole_parts = 0;
  for (ShardId shard : primaries_) slot.whole_parts += slot.parts[shard].held == layout_.slabs();
}

bool Staging::receive(Token token, const wire::Values& values, const Buffer& bulk) {
  const ShardRange range = values.shards;
  if (range.first >= range.end || range.end > layout_.shards() || values.slab >= layout_.slabs() ||
      values.sequence >= layout_.slabs() ||
      bulk.size() != layout_.cells_in(range) * layout_.value_bytes_of(values.slab)) {
    throw CorruptData("values that do not fit the study");
  }
  const auto found = slots_.find(token);
  if (found == slots_.end() || whole(token)) return false;
  Slot& slot = found->second;
  const size_t width = layout_.value_bytes_of(values.slab);
  for (auto it = slot.parts.lower_bound(range.first);
       it != slot.parts.end() && it->first < range.end; ++it) {
    auto& [shard, part] = *it;
    if (part.held != values.sequence) continue;
    part.slabs.resize(layout_.slabs());
    if (!part.slabs[values.slab].empty()) throw CorruptData("a slab was sent twice");
    part.slabs[values.slab] = bulk.slice(layout_.cells_in({range.first, shard}) * width,
                                         layout_.cells_in({shard, shard + 1}) * width);
    slot.whole_parts += ++part.held == layout_.slabs();
  }
  return whole(token);
}

uint64_t Staging::tenancy(Token token) const {
  const auto found = slots_.find(token);
  return found == slots_.end() ? 0 : found->second.tenancy;
}

std::vector<wire::Wanted> Staging::wanted(Token token, ShardRange range) const {
  std::vector<wire::Wanted> wanted;
  if (const auto found = slots_.find(token); found != slots_.end()) {
    for (const auto& [shard, part] : found->second.parts) {
      if (range.contains(shard)) wanted.push_back({shard, part.held});
    }
  }
  return wanted;
}

bool Staging::whole(Token token) const {
  const auto found = slots_.find(token);
  return found != slots_.end() && found->second.whole_parts == primaries_.size();
}

const RunValues& Staging::values(Token token, ShardId shard) const {
  const Part& part = slots_.at(token).parts.at(shard);
  QUORRA_CHECK(part.held == layout_.slabs());
  return part.slabs;
}

}  // namespace quorra
