#include "protocol/wire/routes.h"

namespace quorra::protocol {

wire::Routes routes_of(const LedgerState& ledger) {
  wire::Routes all{.version = ledger.placement_version()};
  for (ShardId shard = 0; shard < ledger.shards(); ++shard) {
    if (ledger.holders(shard).empty()) continue;
    const Address& primary = ledger.members().at(ledger.holders(shard).front()).card.address;
    if (!all.routes.empty() && all.routes.back().primary == primary) {
      all.routes.back().shards.end = shard + 1;
    } else {
      all.routes.push_back({{shard, shard + 1}, primary});
    }
  }
  return all;
}

}  // namespace quorra::protocol
