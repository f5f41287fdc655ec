// Phrases for the messages that tell an operator what the cluster needs.
#pragma once

#include <span>
#include <string>

#include "protocol/ledger/state.h"

namespace quorra::coordinator {

// "rank-1 (host:/its/directory), ..."
std::string describe_ranks(const protocol::LedgerState& ledger, std::span<const RankName> ranks);
std::string describe_ranks(std::span<const protocol::NodeCard> ranks);
// "0-3, 7, ...". The shards must be in order.
std::string describe_shards(std::span<const ShardId> shards);

}  // namespace quorra::coordinator
