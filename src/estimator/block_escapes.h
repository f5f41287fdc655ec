// The escapes that wait for a slab's round. Settled::escapes holds only the counts that are not 0,
// block by block; this spreads one block out, so that more can be added.
#pragma once

#include <array>

#include "estimator/code_stream.h"

namespace quorra::estimator {

template <class Key>
class BlockEscapes {
 public:
  using Tile = Escapes<Key, kTileCells>;

  // Starts afresh from a block of `saved`, which may be empty. Throws CorruptData.
  void load(ByteView saved, size_t blocks, size_t block);
  // For each block in turn, starting with nothing in `saved`.
  void save(size_t blocks, size_t block, Bytes& saved) const;

  // For the caller to count an escape of this kind in each of `lanes`, which has a bit for each.
  Tile& add_to(size_t tile, uint16_t lanes, size_t kind) {
    marked_tiles_ |= uint64_t{1} << tile;
    marks_[tile][kind / 4] |= uint64_t{lanes} << kind % 4 * kTileCells;
    return tiles_[tile];
  }

  // Null if nothing has escaped there.
  const Tile* of(size_t tile) const { return marked_tiles_ >> tile & 1 ? &tiles_[tile] : nullptr; }

 private:
  alignas(kCacheLine) std::array<Tile, kBlockTiles> tiles_ = {};
  // A bit for each count that is not 0, so that no work is spent on the others.
  std::array<std::array<uint64_t, 2>, kBlockTiles> marks_ = {};
  uint64_t marked_tiles_ = 0;
};

}  // namespace quorra::estimator
