// How the codes of a binned field are cut up. All of this is part of the format.
#pragma once

#include <cstdint>

namespace quorra::estimator::binned {

// A strip is so many consecutive cells, counted from a shard's first. The last may be shorter. It
// is coded, stored, checked and counted by itself.
constexpr uint32_t kStripCells = 1024;
// A chain is so many consecutive steps, from a multiple of this. A strip's codes at the first step
// stand alone. At the others they may be changes from the step before.
constexpr uint32_t kChainSteps = 8;

constexpr uint32_t strips_in(uint64_t cells) {
  return static_cast<uint32_t>((cells + kStripCells - 1) / kStripCells);
}

}  // namespace quorra::estimator::binned
