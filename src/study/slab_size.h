// A checkpoint or a record gives the size of its table, and of each section, in 32 bits. Shards are
// never cut again.
#pragma once

#include <string>

#include "study/layout.h"

namespace quorra::study {

// All the codes that one run keeps in one shard are one section, along with their directory. A run
// with more is refused as it sends them. Only a study of format 12 or earlier can have such a run.
constexpr uint64_t kMostKeptCodeBytes = uint64_t{5} << 29;

// So many keep every section below that size at the planned run count. `layout` need not be cut.
uint64_t fewest_shards(const Layout& layout);
// Empty, unless so many runs are more than the study can count, or could bring a slab near that
// size.
std::string why_too_many_runs(const Layout& layout, uint32_t runs);
// Empty, unless a checkpoint would have more sections than its table can list.
std::string why_too_many_sections(const Layout& layout);

}  // namespace quorra::study
