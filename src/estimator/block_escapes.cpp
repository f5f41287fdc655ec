#include "estimator/block_escapes.h"

#include <utility>

namespace quorra::estimator {
namespace {

// A count and its place. The entry of a keyed kind is followed by its key, and then by entries for
// those of its other counts that are not 0. A waypoint's entry is followed by its key too.
struct Entry {
  uint32_t lane : 4;
  uint32_t row : 3;  // a kind, or one of the three below
  uint32_t tile : 6;
  uint32_t count : 19;
};
static_assert(sizeof(Entry) == 4);
constexpr uint32_t kTies = kEscapeKinds, kUnder = kTies + 1, kWaypoint = kTies + 2;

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
    // By the line, or GCC would use a string instruction that is slow to start.
#pragma GCC unroll 10
    for (size_t byte = 0; byte < sizeof(Tile::count); byte += kCacheLine) {
      std::memset(reinterpret_cast<std::byte*>(tiles_[tile].count) + byte, 0, kCacheLine);
    }
    marks_[tile] = {};
  }
  if (saved.empty()) return;
  const size_t end = value_at<BlockEnd>(saved, block * sizeof(BlockEnd));
  size_t next = block == 0 ? blocks * sizeof(BlockEnd)
                           : value_at<BlockEnd>(saved, (block - 1) * sizeof(BlockEnd));
  const auto next_key = [&] {
    return value_at<Key>(saved, std::exchange(next, next + sizeof(Key)));
  };
  for (size_t keyed = 0; next < end;) {
    const auto [lane, row, index, count] =
        value_at<Entry>(saved, std::exchange(next, next + sizeof(Entry)));
    __builtin_prefetch(saved.data() + next + 16 * kCacheLine);
    Tile& tile = tiles_[index];
    if (row < kEscapeKinds) {
      add_to(index, 1 << lane, row).count[row][lane] = count;
      if (row >= kKeyedEscapes) continue;
      keyed = row;
      tile.key[keyed][lane] = next_key();
      tile.ties[keyed][lane] = 0;
      (keyed == kWatched ? tile.under_observed : tile.from_waypoint[keyed])[lane] = 0;
    } else if (row == kTies) {
      tile.ties[keyed][lane] = count;
    } else if (row == kUnder) {
      tile.under_observed[lane] = count;
    } else {
      tile.from_waypoint[keyed % 2][lane] = count;
      tile.waypoint[keyed % 2][lane] = next_key();
    }
  }
}

template <class Key>
void BlockEscapes<Key>::save(size_t blocks, size_t block, Bytes& saved) const {
  if (block == 0) saved.resize(blocks * sizeof(BlockEnd));
  constexpr size_t kMostOfASeries = 11 * sizeof(Entry) + 5 * sizeof(Key);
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
        const auto put_count = [&](uint32_t row, uint32_t count) {
          if (count != 0) put(Entry{lane, row, index, count});
          return count != 0;
        };
        put_count(kTies, tile.ties[kind][lane]);
        if (kind == kWatched) {
          put_count(kUnder, tile.under_observed[lane]);
        } else if (put_count(kWaypoint, tile.from_waypoint[kind][lane])) {
          put(tile.waypoint[kind][lane]);
        }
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
