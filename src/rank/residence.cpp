#include "rank/residence.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cmath>

namespace quorra::rank {

// One that is down counts too, since it may be only paused.
uint32_t Residence::ranks_on_host() {
  const protocol::LedgerState& ledger = context_.appended();
  uint32_t others = 0;
  for (const auto& [name, member] : ledger.members()) {
    if (name == context_.name() || member.card.host != context_.config.card.host) continue;
    unregistered_.erase(name);
    others += !ledger.retired(name);
  }
  unregistered_.erase(context_.name());
  return 1 + others + uint32_t(unregistered_.size());
}

bool Residence::awaits_a_fold(const Shard& shard) const {
  return shard.folded() < context_.appended().epoch() &&
         std::ranges::any_of(context_.directive.handoffs, [&](const wire::FetchHandoff& order) {
           return order.id.shard == shard.id() && !order.keepers.empty();
         });
}

void Residence::reconcile() {
  const auto primaries = context_.appended().primary_shards(context_.name());
  study::MemoryDemand demand{ranks_on_host(),
                             context_.appended().settings().run_count,
                             {primaries.begin(), primaries.end()}};
  demand.slotted = context_.appended().last_slotted_epoch() > 0;
  demand.disk_exhausted = context_.space.exhausted();
  for (const wire::Copy& copy : context_.directive.copies) {
    if (copy.load && shards_.contains(copy.shard) && !context_.is_primary(copy.shard))
      demand.arriving.push_back(copy.shard);
  }
  uint64_t overflow = 0;
  for (const ShardId id : demand.primaries) overflow += shards_.at(id).overflow_bytes();
  // It rises in steps, so that the memory is seldom divided again.
  demand.overflow = demand_ ? demand_->overflow : 0;
  if (overflow > demand.overflow) demand.overflow = overflow + overflow / 16;
  if (demand != demand_) context_.memory = context_.config.divide_memory(demand_.emplace(demand));

  std::vector<ShardId> wanted = demand.primaries, left_out;
  wanted.insert(wanted.end(), demand.arriving.begin(), demand.arriving.end());
  const size_t most =
      context_.memory.states_in_memory ? demand.primaries.size() : context_.memory.most_loaded;
  if (wanted.size() > most) {
    // Nothing is committed while a primary is left out. But a late one can be neither read nor
    // moved until it has been folded, so one that is current makes way for it.
    std::ranges::stable_sort(wanted, std::greater(), [this](ShardId id) {
      return std::tuple(context_.is_primary(id), awaits_a_fold(shards_.at(id)),
                        std::ranges::binary_search(resident_, id));
    });
    left_out.assign(wanted.begin() + std::ptrdiff_t(most), wanted.end());
    wanted.resize(most);
    if (context_.without_memory.empty())
      spdlog::warn("it has memory for {} shards, and leaves the rest on disk", wanted.size());
  }
  std::ranges::sort(wanted);
  std::ranges::sort(left_out);
  for (const ShardId id : std::exchange(resident_, std::move(wanted))) {
    if (!std::ranges::binary_search(resident_, id)) context_.overflow_room[id] = -1;
  }
  context_.without_memory = std::move(left_out);
  share_out_overflow();
}

// Those that were in memory come first, so that none is reloaded only to push another out.
void Residence::share_out_overflow() {
  const study::MemoryBudget& memory = context_.memory;
  std::vector<double>& room = context_.overflow_room;
  std::vector<ShardId> order = resident_;
  std::ranges::stable_partition(order, [&](ShardId id) { return room[id] >= 0; });
  double left = memory.waits_at_overflow ? INFINITY : double(memory.overflow);
  size_t kept = 0;
  for (const ShardId id : order) {
    const auto overflow = double(shards_.at(id).overflow_bytes());
    const bool fits = overflow <= left && kept < memory.states_in_memory.value_or(UINT32_MAX);
    room[id] = fits ? overflow : -1;
    if (fits) left -= overflow, ++kept;
  }
  // A shard that has yet to be loaded does not know what it will need.
  for (const ShardId id : order) {
    if (room[id] >= 0) room[id] += left / double(kept);
  }
}

}  // namespace quorra::rank
