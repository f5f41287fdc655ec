#pragma once

#include <cstdint>
#include <string>

namespace quorra {

using RunId = uint32_t;
using Token = uint64_t;       // names one attempt at a run; random, never 0
using Epoch = uint32_t;       // counts batches of committed runs; epoch 0 has none
using ProposalId = uint64_t;  // names one try at an epoch; random, and 0 only for epoch 0
using Term = uint64_t;        // one leader's time in office; each later one has a higher number
using ShardId = uint32_t;
using SlabIndex = uint32_t;    // a (field, step) pair: see Layout::slab_index
using BundleIndex = uint32_t;  // slabs that are folded together: see Bundles
using RankName = std::string;

}  // namespace quorra
