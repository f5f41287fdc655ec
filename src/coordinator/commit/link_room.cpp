#include "coordinator/commit/link_room.h"

#include <set>

namespace quorra::coordinator {

std::optional<RankName> LinkRoom::full_rank(uint32_t senders) {
  if (taken_.empty()) return std::nullopt;
  for (const auto& [name, links] : links_of(senders)) {
    // A rank that has not reported its limit closes the links that it cannot hold.
    const std::optional<uint64_t>& most = sessions_.at(name).report.most_senders;
    if (most && taken_[name] + links > *most) return name;
  }
  return std::nullopt;
}

void LinkRoom::take(uint32_t senders, size_t attempts) {
  for (const auto& [name, links] : links_of(senders)) taken_[name] += links * attempts;
}

const LinkRoom::Links& LinkRoom::links_of(uint32_t senders) {
  const auto [found, is_new] = by_senders_.try_emplace(senders);
  for (uint32_t sender = 0; is_new && sender < senders; ++sender) {
    const study::ShardRange block = context_.config.layout.block(sender, senders);
    std::set<RankName> primaries;
    for (ShardId shard = block.first; shard < block.end; ++shard) {
      primaries.insert(context_.appended().holders(shard).front());
    }
    for (const RankName& name : primaries) ++found->second[name];
  }
  return found->second;
}

}  // namespace quorra::coordinator
