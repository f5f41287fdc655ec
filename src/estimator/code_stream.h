// How one run is written in the log, for one slab: a code for each cell, and the values that
// escaped (see escapes.h). It is cut into blocks of tiles, each of which can be read alone.
// docs/internals/formats.md has the bytes.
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
