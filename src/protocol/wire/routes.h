#pragma once

#include "protocol/ledger/state.h"
#include "protocol/wire/messages.h"

namespace quorra::protocol {

wire::Routes routes_of(const LedgerState& ledger);
// Only those that lead to any of `shards`, which is all that one sender needs.
wire::Routes routes_to(study::ShardRange shards, const wire::Routes& all);

}  // namespace quorra::protocol
