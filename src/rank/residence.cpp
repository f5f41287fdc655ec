#include "rank/residence.h"

#include <spdlog/spdlog.h>

#include <algorithm>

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
  for (const wire::Copy& copy : context_.directive.copies) {
    if (copy.load && shards_.contains(copy.shard) && !context_.is_primary(copy.shard))
      demand.arriving.push_back(copy.shard);
  }
  if (demand != demand_) context_.memory = context_.config.divide_memory(demand_.emplace(demand));

  std::vector<ShardId> wanted = demand.primaries, left_out;
  wanted.insert(wanted.end(), demand.arriving.begin(), demand.arriving.end());
  if (wanted.size() > context_.memory.most_loaded) {
    // Nothing is committed while a primary is left out. But a late one can be neither read nor
    // moved until it has been folded, so one that is current makes way for it.
    std::ranges::stable_sort(wanted, std::greater(), [this](ShardId id) {
      return std::tuple(context_.is_primary(id), awaits_a_fold(shards_.at(id)),
                        std::ranges::binary_search(resident_, id));
    });
    left_out.assign(wanted.begin() + context_.memory.most_loaded, wanted.end());
    wanted.resize(context_.memory.most_loaded);
    if (context_.without_memory.empty())
      spdlog::warn("it has memory for {} shards, and leaves the rest on disk", wanted.size());
  }
  std::ranges::sort(wanted);
  std::ranges::sort(left_out);
  resident_ = std::move(wanted);
  context_.without_memory = std::move(left_out);
}

}  // namespace quorra::rank
