#pragma once

#include "study/ids.h"

namespace quorra::protocol {

// A restored study's terms begin above all of the timeline that it left, so that a rank which was
// not restored can never seem to have the newest ledger.
constexpr Term kTermsPerTimeline = Term{1} << 52;

}  // namespace quorra::protocol
