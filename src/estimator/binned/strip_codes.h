// One run's codes for one strip at one step (docs/internals/binned-fields.md#parts).
#pragma once

#include "estimator/binned/blocks.h"
#include "estimator/binned/scale.h"
#include "estimator/kept_series.h"

namespace quorra::estimator::binned {

// The first byte is kInBlocks, with either flag or both.
constexpr uint8_t kInBlocks = 1, kHasChanges = 0x40, kHasEscapes = 0x80;

// A code that does not fit in 32 bits. It counts only where the blocks have a dry cell.
struct Escape {
  uint16_t cell;
  Code code;
};
constexpr size_t kEscapeBytes = sizeof(uint16_t) + sizeof(Code);

constexpr size_t most_strip_bytes(uint32_t cells, size_t kept, Precision precision) {
  const size_t escapes =
      precision == Precision::kFloat64 ? sizeof(uint16_t) + cells * kEscapeBytes : 0;
  return 1 + kept * value_bytes(precision) + escapes + size_t{blocks_in(cells)} * kLargestBlock;
}

// The gauges and the sample.
KeptCells kept_cells_of(const Spec& spec);

// Throws CorruptData if one is not finite.
void check_kept_values(ByteView values, Precision precision);

// A view. Its blocks have not been checked.
struct StripCodes {
  // `step` is counted from the chain's first. Throws CorruptData.
  StripCodes(ByteView bytes, uint32_t cells, uint32_t step, size_t kept_cells, Precision precision);

  size_t escape_count() const { return escapes.size() / kEscapeBytes; }
  // Their cells ascend, and are in the strip.
  Escape escape(size_t index) const {
    const std::byte* const at = &escapes[index * kEscapeBytes];
    return {load<uint16_t>(at), load<Code>(at + sizeof(uint16_t))};
  }

  bool has_changes;
  ByteView kept, escapes, blocks;
};

}  // namespace quorra::estimator::binned
