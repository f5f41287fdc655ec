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

// The size of a block, by its head. It is 0 if no block has that head.
constexpr auto kBlockBytes = [] {
  std::array<uint8_t, 256> sizes{};
  for (uint32_t head = 0; head < sizes.size(); ++head) {
    if ((head & kWidthMask) <= kWidest)
      sizes[head] = 1 + base_bytes(head) + 4 * (head & kWidthMask);
  }
  sizes[kWhole] = kLargestBlock;
  return sizes;
}();

template <class T>
T load(const void* from) {
  T value;
  std::memcpy(&value, from, sizeof value);
  return value;
}

}  // namespace quorra::estimator::binned
