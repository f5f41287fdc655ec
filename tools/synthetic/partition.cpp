#include "synthetic/partition.h"

#include <bit>
#include <numeric>

#include "synthetic/portable_math.h"

namespace quorra::synthetic {
namespace {

// The index-th of a random order of [0, count), found without storing the order. Each round is a
// bijection on the enclosing power of two, and is repeated until it lands in range.
uint64_t shuffled(uint64_t index, uint64_t count, uint64_t key) {
  const uint64_t mask = std::bit_ceil(count) - 1;
  const int half = std::bit_width(mask) / 2 + 1;
  do {
    for (int round = 0; round < 3; ++round) {
      index = (index * 0x9e3779b97f4a7c15 + (key >> 16 * round)) & mask;
      index ^= index >> half;
    }
  } while (index >= count);
  return index;
}

// The sum of the shares of the ranks below `end`.
uint64_t shares_below(Partition partition, uint64_t key, int end) {
  if (partition != Partition::kUneven) return end;
  uint64_t sum = 0;
  for (int rank = 0; rank < end; ++rank) sum += rank % 4 == 1 ? 0 : 1 + mix64(key + rank) % 8;
  return sum;
}

}  // namespace

std::vector<uint64_t> cells_of(Partition partition, uint64_t cells, uint64_t key, int rank,
                               int ranks) {
  const uint64_t all_shares = shares_below(partition, key, ranks);
  const uint64_t first = cells * shares_below(partition, key, rank) / all_shares;
  const uint64_t end = cells * shares_below(partition, key, rank + 1) / all_shares;
  std::vector<uint64_t> ids(end - first);
  std::iota(ids.begin(), ids.end(), first);
  if (partition != Partition::kBlock) {
    for (uint64_t& id : ids) id = shuffled(id, cells, key);
  }
  return ids;
}

}  // namespace quorra::synthetic
