// How one run is written in the log, for one slab: a code for each cell, and the values that
// escaped (see escapes.h). These are the bytes of a slab's state and coded runs, for `bracketed`
// and `compact`. docs/internals/formats.md says what surrounds them.
//
// A line is one word for each of a tile's 16 cells, and a word is as wide as one of the field's
// values. In a line a value is stored as its key, the integer that sorts in the same order. A block
// is 64 tiles. A word of codes is 8 bytes: byte i has the code of cell i in its low half, and that
// of cell i + 8 in its high half. The state has these parts:
//
// - Keys: For each tile: its first line (4 bytes); how many earlier tiles have counts (4), or all
//   ones if it is constant; and a word of codes for the gaps in which its cells await an observed
//   value. Then zeros up to a multiple of 64 bytes, and then the lines. A constant tile has one
//   line, of its values, which it may share with the constant tile before it. Any other has its
//   minimum, its maximum and its markers' keys.
// - Counts: For each tile that is not constant, a line for each marker. `WordLayout`, in rules.h,
//   has the bits of each word. In the warm-up, a tile's 32 lines of keys and counts hold its values
//   so far, sorted, and then copies of the highest. `compact` has iterates for markers, and bit
//   fields for counts (compact_series.h).
// - Waiting escapes: Nothing after a round. Otherwise, where each block's entries end (4 bytes
//   each), and then the entries: the counts of escapes.h that are not 0, as `Entry` in
//   block_escapes.cpp lays them out.
//
// The rest of a coded run is the size of each block (2 bytes), and then the blocks, so that a few
// cells can be read alone. A block has:
//
// 1. Its escapes, which are the values that are needed in full. An item is a tile of the block (1
//    byte), a kind of escape (1), a bit for each cell (2), and those cells' values. A byte of 255
//    ends the items. In the warm-up every value but zero is an escape, and nothing follows.
// 2. A word of codes for each tile. A first byte is 0 if the words follow as they are, and 1 if
//    they are all zero. If it is 2, a tag follows for each word, with its smallest code and a count
//    of bit planes, and then 2 bytes for each plane of the codes' excess over the smallest
//    (nibble_packing.cpp). If codes can exceed 15, their upper four bits follow in the same way.
#pragma once

#include <array>
#include <bit>
#include <cmath>
#include <cstring>
#include <span>
#include <utility>

#include "estimator/escapes.h"
#include "estimator/estimator.h"

namespace quorra::estimator {

constexpr size_t kBlockTiles = 64;
constexpr size_t kStripTiles = 16;  // are written at a time
constexpr size_t blocks_of(size_t tiles) { return (tiles + kBlockTiles - 1) / kBlockTiles; }

// One run's codes for one tile.
using CodeRow = std::array<uint8_t, kTileCells>;

// A word holds four bits of each code of a row: cells 0 to 7 in the low halves of its bytes, and
// the others in the high halves. Codes above 15 need a second word, for their upper four bits.
constexpr uint64_t kLowNibbles = 0x0f0f'0f0f'0f0f'0f0f;
constexpr size_t nibbles_for(size_t distinct_codes) { return distinct_codes > 16 ? 2 : 1; }
inline uint64_t word_of(const CodeRow& row, size_t nibble = 0) {
  const auto [first, second] = std::bit_cast<std::array<uint64_t, 2>>(row);
  return (first >> 4 * nibble & kLowNibbles) | (second >> 4 * nibble & kLowNibbles) << 4;
}
inline CodeRow row_of(uint64_t word) {
  return std::bit_cast<CodeRow>(std::array{word & kLowNibbles, word >> 4 & kLowNibbles});
}

// One block's words, as [nibble][tile].
using BlockWords = std::array<std::array<uint64_t, kBlockTiles>, 2>;

// Comes before some escaped values of one tile, which are all of one kind.
struct EscapeHeader {
  static constexpr uint8_t kNoMore =
      0xff;      // in place of a tile; nothing else of the header follows
  uint8_t tile;  // in its block
  Escape kind;
  uint16_t lanes;  // a bit for each cell
};

class CodeWriter {
 public:
  // Appends to `out`. In the warm-up there are no `nibbles`.
  CodeWriter(size_t tiles, size_t nibbles, Bytes& out);

  // For each block in turn: its escapes, and then its codes. `put` writes one strip's escapes, and
  // returns where they end. It may spoil a tile's worth of bytes beyond that.
  [[gnu::always_inline]] void add_escapes(auto put) {
    if (gathered_bytes_ + kRoomForStrip >= gathered_.size()) flush();
    gathered_bytes_ = put(gathered_.data() + gathered_bytes_) - gathered_.data();
  }
  void end_block(const BlockWords& words);

 private:
  static constexpr size_t kRoomForStrip =
      (kStripTiles + 1) * (kEscapeKinds * sizeof(EscapeHeader) + sizeof(double) * kTileCells);

  void flush();

  size_t tiles_left_;
  size_t nibbles_;
  Bytes* out_;
  size_t next_size_;  // where this block's size goes
  size_t block_start_;
  size_t gathered_bytes_ = 0;
  // Escapes, which are too small to append one by one.
  std::array<std::byte, kRoomForStrip + 512> gathered_;
};

// Throws CorruptData on bytes that no CodeWriter can have written.
class CodeReader {
 public:
  CodeReader(size_t tiles, size_t nibbles, ByteView coded);

  // Calls escapes(header, values) for each group of them, and fills `words` unless that is null. It
  // is quickest for ascending blocks. The caller must refuse values that are not finite.
  template <class Real>
  [[gnu::always_inline]] void read(size_t block, auto&& escapes, BlockWords* words) {
    ByteView rest = seek(block);
    const size_t tiles = std::min(kBlockTiles, tiles_ - block * kBlockTiles);
    while (!rest.empty() && uint8_t(rest[0]) != EscapeHeader::kNoMore) {
      const auto header = take<EscapeHeader>(rest);
      if (header.tile >= tiles || header.kind >= kEscapeKinds) {
        throw CorruptData("an escape is of no known tile or kind");
      }
      escapes(header, take(rest, std::popcount(header.lanes) * sizeof(Real)));
    }
    take<uint8_t>(rest);
    if (words) unpack(rest, tiles, *words);
  }

 private:
  static const std::byte* take(ByteView& bytes, size_t size) {
    if (bytes.size() < size) cut_short();
    return std::exchange(bytes, bytes.subspan(size)).data();
  }
  template <class T>
  static T take(ByteView& bytes) {
    T value;
    std::memcpy(&value, take(bytes, sizeof value), sizeof value);
    return value;
  }
  [[noreturn]] static void cut_short();

  size_t size_of(size_t block) const;
  ByteView seek(size_t block);
  void unpack(ByteView packed, size_t tiles, BlockWords& words) const;

  size_t tiles_;
  size_t nibbles_;
  ByteView coded_;
  size_t block_ = 0;
  size_t offset_;  // of block_
};

}  // namespace quorra::estimator
