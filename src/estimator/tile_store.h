// Where the tiles of a Settled lie. A tile is some lines of keys and then some of counts, and a
// line has one word for each cell. A tile whose every series has had only one value is constant: it
// is kept as the line of those values, which it shares with the constant tile before it if it can.
#pragma once

#include "estimator/code_stream.h"

namespace quorra::estimator {

struct TileShape {
  size_t tiles;
  size_t line_bytes;
  size_t key_lines;
  size_t count_lines;

  size_t key_bytes() const { return key_lines * line_bytes; }
  size_t count_bytes() const { return count_lines * line_bytes; }
  size_t index_bytes() const;
};

// Settled::keys starts with one of these for each tile.
struct TilePlace {
  static constexpr uint32_t kConstant = UINT32_MAX;
  uint32_t first_line = 0;
  uint32_t counts = kConstant;  // how many earlier tiles have counts
  uint64_t watched = 0;  // the gap in which each cell awaits a value, or 0, as a word of codes

  bool constant() const { return counts == kConstant; }
};

// A view of a Settled that has at least one run.
class TileStore {
 public:
  TileStore(const TileShape& shape, const Settled& settled)
      : shape_(shape),
        settled_(settled),
        lines_(settled.keys.data() + std::min(shape.index_bytes(), settled.keys.size())) {}

  // Throws CorruptData unless the other calls stay within the state.
  void check() const;

  const TilePlace& place(size_t tile) const {
    return reinterpret_cast<const TilePlace*>(settled_.keys.data())[tile];
  }
  const std::byte* keys(size_t tile) const {
    return lines_ + place(tile).first_line * shape_.line_bytes;
  }
  // In Settled::counts, of a tile that is not constant.
  size_t counts_offset(size_t tile) const { return place(tile).counts * shape_.count_bytes(); }

 private:
  const TileShape shape_;
  const Settled& settled_;
  const std::byte* lines_;
};

// Lays out a new Settled, tile by tile.
class TileStoreBuilder {
 public:
  explicit TileStoreBuilder(const TileShape& shape);

  void add_constant(const std::byte* values);
  // The caller fills both.
  struct Room {
    std::byte* keys;
    std::byte* counts;
  };
  Room add(uint64_t watched);

  Settled finish();

 private:
  std::byte* line(size_t index) const;
  void place(const TilePlace& place);

  const TileShape shape_;
  Buffer keys_, counts_;  // with room for the most that could come
  uint32_t tiles_ = 0, lines_ = 0, counted_ = 0;
  uint32_t last_constant_ = TilePlace::kConstant;  // its line
};

}  // namespace quorra::estimator
