// A block has the 32-bit codes of 32 consecutive cells (docs/internals/binned-fields.md#blocks).
// This is the byte that begins it. blocks-inl.h writes and reads the rest.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>

#include "estimator/binned/shape.h"

namespace quorra::estimator::binned {

constexpr uint32_t kBlockCells = 32;
constexpr uint32_t kStripBlocks = kStripCells / kBlockCells;
constexpr uint32_t blocks_in(uint32_t cells) { return (cells + kBlockCells - 1) / kBlockCells; }

// A head has the bits of each offset, a flag, and at the top the class of its base's size.
constexpr uint32_t kWidthMask = 31, kWidest = 16, kChanges = 32, kBaseShift = 6;
constexpr uint32_t kAllDry = 0;
constexpr uint32_t kWhole = kWidest + 1;  // the codes follow as they are
constexpr uint32_t kLargestBlock = 1 + 4 * kBlockCells;

constexpr uint32_t base_bytes(uint32_t head) { return 1u << (head >> kBaseShift) >> 1; }

// What follows from a head.
struct alignas(8) BlockShape {
  enum Kind : uint8_t { kUnknown, kDry, kWholeCodes, kOffsets, kOffsetsOfChanges };

  Kind kind;
  uint8_t bytes;  // 0 if no block has that head
  uint8_t width;
  uint8_t offsets_start;
  uint8_t up, down;  // the shifts that turn the block's first 64 bits into its signed base
};

constexpr auto kBlockShapes = [] {
  std::array<BlockShape, 256> shapes{};
  for (uint32_t head = 0; head < shapes.size(); ++head) {
    const uint8_t width = head & kWidthMask, start = 1 + base_bytes(head), up = 64 - 8 * start;
    if (width > kWidest) continue;
    shapes[head] = {head & kChanges ? BlockShape::kOffsetsOfChanges : BlockShape::kOffsets,
                    static_cast<uint8_t>(start + 4 * width),
                    width,
                    start,
                    up,
                    static_cast<uint8_t>(start == 1 ? 63 : up + 8)};
  }
  shapes[kAllDry] = {BlockShape::kDry, 1};
  shapes[kWhole] = {BlockShape::kWholeCodes, kLargestBlock};
  return shapes;
}();

template <class T>
T load(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

}  // namespace quorra::estimator::binned
