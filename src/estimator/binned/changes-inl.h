// Adds up one block's changes over several steps, for a reader that wants only the last. Narrow
// offsets, which are nearly all, stay in 16 bits, at a third of get_block()'s vector operations.
#if defined(QUORRA_BINNED_CHANGES_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_BINNED_CHANGES_INL_H_
#undef QUORRA_BINNED_CHANGES_INL_H_
#else
#define QUORRA_BINNED_CHANGES_INL_H_
#endif

#include "estimator/binned/blocks-inl.h"
#include "estimator/binned/later_runs.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {

#if HWY_TARGET <= HWY_AVX2

constexpr hn::Repartition<uint16_t, decltype(kWords)> kHalves;
constexpr uint32_t kNarrow = 9;  // an offset of so many bits lies in two bytes

// Each 128 bits of a vector get the words that have their eight offsets. Each offset then gets its
// two bytes, is moved to the top of them, and is moved down again.
struct alignas(64) NarrowPacking {
  uint32_t words[kPairs];
  uint8_t bytes[2 * kBlockCells];
  uint16_t up[kBlockCells], down[kBlockCells];
};

constexpr auto kNarrowPackings = [] {
  std::array<NarrowPacking, kNarrow + 1> tables{};
  for (uint32_t width = 1; width <= kNarrow; ++width) {
    for (uint32_t i = 0; i < kBlockCells; ++i) {
      const uint32_t first_word = i / 8 * width / 4, bit = i * width - 32 * first_word;
      tables[width].words[i / 2] = first_word + i % 8 / 2;
      tables[width].bytes[2 * i] = bit / 8, tables[width].bytes[2 * i + 1] = bit / 8 + 1;
      tables[width].up[i] = 1u << (16 - width - bit % 8);
      tables[width].down[i] = 1u << width;
    }
  }
  return tables;
}();

// What follows from the head of a block of narrow changes. Any other has more bytes than can be.
struct NarrowShape {
  uint32_t bytes = UINT32_MAX;
  uint16_t packing = 0;  // in bytes, from the first of kNarrowPackings
  uint8_t offsets_start = 0;
  uint8_t down = 0;  // with `up`, turns the 32 bits after the head into the base
  uint32_t up = 0;   // a factor
  uint32_t unused = 0;
};

constexpr auto kNarrowShapes = [] {
  std::array<NarrowShape, kBlockShapes.size()> shapes{};
  for (uint32_t head = 0; head < shapes.size(); ++head) {
    const BlockShape& shape = kBlockShapes[head];
    if (shape.kind != BlockShape::kOffsetsOfChanges || shape.width > kNarrow) continue;
    const uint32_t spare = (32 - 8 * base_bytes(head)) % 32;
    shapes[head] = {shape.bytes, static_cast<uint16_t>(shape.width * sizeof(NarrowPacking)),
                    shape.offsets_start, static_cast<uint8_t>(spare),
                    base_bytes(head) > 0 ? 1u << spare : 0};
  }
  return shapes;
}();

// As get_block() at each of the cursors in turn.
[[nodiscard]] HWY_INLINE bool get_blocks(std::span<LaterRuns::Cursor> cursors, int32_t* codes) {
  if (!get_block(cursors[0].at, cursors[0].end, codes)) return false;
  const hn::Repartition<uint8_t, decltype(kWords)> bytes;
  std::array<hn::Vec<decltype(kHalves)>, kPairVectors> offsets;
  offsets.fill(hn::Zero(kHalves));
  uint32_t base = 0;
  for (auto& [at, end] : cursors.subspan(1)) {
    const uint8_t* const block = at;
    const NarrowShape& shape = kNarrowShapes[*block];
    if (shape.bytes > end - block) [[unlikely]] {
      if (!(*block & kChanges)) offsets.fill(hn::Zero(kHalves)), base = 0;
      if (!get_block(at, end, codes)) return false;
      continue;
    }
    const auto& table = *reinterpret_cast<const NarrowPacking*>(
        reinterpret_cast<const uint8_t*>(kNarrowPackings.data()) + shape.packing);
    base += static_cast<int32_t>(load<uint32_t>(block + 1) * shape.up) >> shape.down;
    for (size_t v = 0; v < kPairVectors; ++v) {
      const uint32_t first_word = v == 0 ? 0 : table.words[v * kLanes];
      const auto stored = hn::LoadU(bytes, block + shape.offsets_start + 4 * first_word);
      const Words wanted = hn::Load(kWords, table.words + v * kLanes);
      const Words words = hn::TableLookupLanes(
          hn::BitCast(kWords, stored),
          hn::IndicesFromVec(kWords, v == 0 ? wanted : wanted - hn::Set(kWords, first_word)));
      const auto halves = hn::BitCast(
          kHalves, hn::TableLookupBytes(words, hn::Load(bytes, table.bytes + 4 * v * kLanes)));
      offsets[v] += hn::MulHigh(halves * hn::Load(kHalves, table.up + 2 * v * kLanes),
                                hn::Load(kHalves, table.down + 2 * v * kLanes));
    }
    at = block + shape.bytes;
  }
  Codes sums = load_codes(codes);
  for (size_t v = 0; v < kPairVectors; ++v) {
    const Words both = hn::BitCast(kWords, offsets[v]), bases = hn::Set(kWords, base);
    sums[v] += hn::And(both, hn::Set(kWords, UINT16_MAX)) + bases;
    sums[kPairVectors + v] += hn::ShiftRight<16>(both) + bases;
  }
  store_codes(sums, codes);
  return true;
}

#else

[[nodiscard]] HWY_INLINE bool get_blocks(std::span<LaterRuns::Cursor> cursors, int32_t* codes) {
  for (auto& [at, end] : cursors) {
    if (!get_block(at, end, codes)) return false;
  }
  return true;
}

#endif

}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
