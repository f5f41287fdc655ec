#pragma once

#include "protocol/ledger/state.h"
#include "protocol/wire/messages.h"

namespace quorra::protocol {

wire::Routes routes_of(const LedgerState& ledger);

}  // namespace quorra::protocol
