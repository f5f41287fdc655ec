// A checkpoint gives a slab's size in 32 bits, and shards are never cut again.
#pragma once

#include <string>

#include "study/layout.h"

namespace quorra::study {

// So many keep every slab far below that size at the planned run count. `layout` need not be cut.
uint64_t fewest_shards(const Layout& layout);
// Empty, unless a slab could come near that size with so many runs.
std::string why_slabs_too_large(const Layout& layout, uint32_t runs);

}  // namespace quorra::study
