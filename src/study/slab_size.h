// A checkpoint gives a slab's size in 32 bits, and shards are never cut again.
#pragma once

#include <string>

#include "study/layout.h"

namespace quorra::study {

// So many keep every slab far below that size at the planned run count. `layout` need not be cut.
uint64_t fewest_shards(const Layout& layout);
// Empty, unless so many runs are more than the study can count, or could bring a slab near that
// size.
std::string why_too_many_runs(const Layout& layout, uint32_t runs);

}  // namespace quorra::study
