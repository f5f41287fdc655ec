#include "estimator/block_escapes.h"

#include <utility>

namespace quorra::estimator {
namespace {

// A count and its place. The entry of a keyed kind is followed by its key, and then by entries for
// its ties and for the values under an observed one, unless there are none.
struct Entry {
  uint32_t lane : 4;
  uint32_t row : 3;  // a kind, kTies or kUnder
  uint32_t tile : 6;
  uint32_t count : 19;
};
static_assert(sizeof(Entry) == 4);
constexpr uint32_t kTies = kEscapeKinds, kUnder = kTies + 1;

using BlockEnd = uint32_t;

template <class T>
T value_at(ByteView bytes, size_t offset) {
  if (offset + sizeof(T) > bytes.size()) throw CorruptData("the waiting escapes are cut short");
  T value;
  std::memcpy(&value, &bytes[offset], sizeof value);
  return value;
}

}  // namespace

template <class Key>
void BlockEscapes<Key>::load(ByteView saved, size_t blocks, size_t block) {
  for (; marked_tiles_ != 0; marked_tiles_ &= marked_tiles_ - 1) {
    const size_t tile = std::countr_zero(marked_tiles_);
    std::memset(tiles_[tile].count, 0, sizeof tiles_[tile].count);
    marks_[tile] = {};
  }
  if (saved.empty()) return;
  const size_t end = value_at<BlockEnd>(saved, block * sizeof(BlockEnd));
  size_t next = block == 0 ? blocks * sizeof(BlockEnd)
                           : value_at<BlockEnd>(saved, (block - 1) * sizeof(BlockEnd));
  for (size_t keyed = 0; next < end;) {
    const auto entry = value_at<Entry>(saved, std::exchange(next, next + sizeof(Entry)));
    Tile& tile = tiles_[entry.tile];
    if (entry.row >= kEscapeKinds) {
      (entry.row == kTies ? tile.ties[keyed] : tile.under_observed)[entry.lane] = entry.count;
      continue;
    }
    mark(entry.tile, entry.lane, entry.row);
    tile.count[entry.row][entry.lane] = entry.count;
    if (entry.row >= kKeyedEscapes) continue;
    keyed = entry.row;
    tile.ties[keyed][entry.lane] = 0;
    if (keyed == kWatched) tile.under_observed[entry.lane] = 0;
    tile.key[keyed][entry.lane] = value_at<Key>(saved, std::exchange(next, next + sizeof(Key)));
  }
}

template <class Key>
void BlockEscapes<Key>::save(size_t blocks, size_t block, Bytes& saved) const {
  if (block == 0) saved.resize(blocks * sizeof(BlockEnd));
  constexpr size_t kMostOfASeries =
      (kEscapeKinds + 1) * sizeof(Entry) + kKeyedEscapes * (sizeof(Entry) + sizeof(Key));
  std::array<std::byte, kBlockTiles * kTileCells * kMostOfASeries> entries;
  std::byte* next = entries.data();
  const auto put = [&next](auto value) {
    std::memcpy(next, &value, sizeof value);
    next += sizeof value;
  };
  for (uint64_t tiles = marked_tiles_; tiles != 0; tiles &= tiles - 1) {
    const uint32_t index = std::countr_zero(tiles);
    const Tile& tile = tiles_[index];
    for (uint32_t half = 0; half < 2; ++half) {
      for (uint64_t marks = marks_[index][half]; marks != 0; marks &= marks - 1) {
        const uint32_t bit = 64 * half + std::countr_zero(marks);
        const uint32_t kind = bit / kTileCells, lane = bit % kTileCells;
        put(Entry{lane, kind, index, uint32_t(tile.count[kind][lane])});
        if (kind >= kKeyedEscapes) continue;
        put(tile.key[kind][lane]);
        const uint32_t ties = tile.ties[kind][lane];
        const uint32_t under = kind == kWatched ? tile.under_observed[lane] : 0;
        if (ties != 0) put(Entry{lane, kTies, index, ties});
        if (under != 0) put(Entry{lane, kUnder, index, under});
      }
    }
  }
  saved.insert(saved.end(), entries.data(), next);
  const auto end = static_cast<BlockEnd>(saved.size());
  std::memcpy(&saved[block * sizeof end], &end, sizeof end);
}

template class BlockEscapes<int32_t>;
template class BlockEscapes<int64_t>;

}  // namespace quorra::estimator
