#pragma once

#include "ledger/state.h"
#include "wire/messages.h"

namespace quorra {

wire::Routes routes_of(const LedgerState& ledger);

}  // namespace quorra
