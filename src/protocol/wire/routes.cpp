#include "protocol/wire/routes.h"

#include <algorithm>

namespace quorra::protocol {

wire::Routes routes_of(const LedgerState& ledger) {
  wire::Routes all{.version = ledger.placement_version()};
  const RankName* last = nullptr;
  for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
    if (ledger.holders(shard).empty()) continue;
    const RankName& primary = ledger.holders(shard).front();
    if (last && *last == primary) {
      all.routes.back().shards.end = shard + 1;
    } else {
      all.routes.push_back({{shard, shard + 1}, ledger.members().at(primary).card.address});
    }
    last = &primary;
  }
  return all;
}

wire::Routes routes_to(study::ShardRange shards, const wire::Routes& all) {
  const auto first = std::ranges::partition_point(
      all.routes, [&](const wire::Route& route) { return route.shards.end <= shards.first; });
  const auto end = std::partition_point(first, all.routes.end(), [&](const wire::Route& route) {
    return route.shards.first < shards.end;
  });
  return {all.version, {first, end}};
}

}  // namespace quorra::protocol
