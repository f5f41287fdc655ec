// The ways in which a synthetic solver divides its mesh among its ranks.
#pragma once

#include <cstdint>
#include <vector>

namespace quorra::synthetic {

enum class Partition {
  kBlock,      // equal runs of consecutive ids
  kScattered,  // equal shares of a random order
  kUneven,     // unequal shares of a random order; every fourth rank, from the second, has none
};

// The cells of one rank. Over all ranks each cell appears once. `key` picks the random order.
std::vector<uint64_t> cells_of(Partition partition, uint64_t cells, uint64_t key, int rank,
                               int ranks);

}  // namespace quorra::synthetic
