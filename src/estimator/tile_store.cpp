#include "estimator/tile_store.h"

namespace quorra::estimator {
namespace {

Buffer shrunk(const Buffer& buffer, size_t size) {
  return size == buffer.size() ? buffer : Buffer::copy_of(buffer.view().first(size));
}

}  // namespace

size_t TileShape::index_bytes() const {
  return (tiles * sizeof(TilePlace) + kCacheLine - 1) / kCacheLine * kCacheLine;
}

void TileStore::check() const {
  if (settled_.keys.size() < shape_.index_bytes()) throw CorruptData("the tiles are cut short");
  const size_t lines = (settled_.keys.size() - shape_.index_bytes()) / shape_.line_bytes;
  size_t counted = 0;
  for (size_t tile = 0; tile < shape_.tiles; ++tile) {
    const TilePlace& own = place(tile);
    if (own.first_line + (own.constant() ? 1 : shape_.key_lines) > lines ||
        (!own.constant() && own.counts != counted++)) {
      throw CorruptData("a tile is out of place");
    }
  }
  if (settled_.counts.size() != counted * shape_.count_bytes()) {
    throw CorruptData("the counts have the wrong size");
  }
}

TileStoreBuilder::TileStoreBuilder(const TileShape& shape)
    : shape_(shape),
      keys_(Buffer::allocate(shape.index_bytes() + shape.tiles * shape.key_bytes())),
      counts_(Buffer::allocate(shape.tiles * shape.count_bytes())) {
  std::fill_n(keys_.data(), shape.index_bytes(), std::byte{0});
}

std::byte* TileStoreBuilder::line(size_t index) const {
  return keys_.data() + shape_.index_bytes() + index * shape_.line_bytes;
}

void TileStoreBuilder::place(const TilePlace& place) {
  QUORRA_CHECK(tiles_ < shape_.tiles);
  std::memcpy(keys_.data() + tiles_++ * sizeof place, &place, sizeof place);
}

void TileStoreBuilder::add_constant(const std::byte* values) {
  if (last_constant_ == TilePlace::kConstant ||
      std::memcmp(line(last_constant_), values, shape_.line_bytes) != 0) {
    std::memcpy(line(last_constant_ = lines_++), values, shape_.line_bytes);
  }
  place({.first_line = last_constant_});
}

TileStoreBuilder::Room TileStoreBuilder::add(uint64_t watched) {
  const Room room{line(lines_), counts_.data() + counted_ * shape_.count_bytes()};
  place({lines_, counted_++, watched});
  lines_ += shape_.key_lines;
  return room;
}

Settled TileStoreBuilder::finish() {
  QUORRA_CHECK(tiles_ == shape_.tiles);
  return {.keys = shrunk(keys_, line(lines_) - keys_.data()),
          .counts = shrunk(counts_, counted_ * shape_.count_bytes())};
}

}  // namespace quorra::estimator
