// Writes and reads blocks of codes (blocks.h). Both may touch 64 bytes beyond a block.
#if defined(QUORRA_BINNED_BLOCKS_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_BINNED_BLOCKS_INL_H_
#undef QUORRA_BINNED_BLOCKS_INL_H_
#else
#define QUORRA_BINNED_BLOCKS_INL_H_
#endif

#include <bit>

#include "estimator/binned/packing-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {

constexpr hn::RebindToSigned<decltype(kWords)> kInts;
using Ints = hn::Vec<decltype(kInts)>;

// A block's codes, in order. So cells i and i + 16 make a pair. Their sums and differences wrap.
using Codes = Pairs;
constexpr size_t kVectors = 2 * kPairVectors;

HWY_INLINE Codes load_codes(const int32_t* from) {
  Codes codes;
  for (size_t v = 0; v < kVectors; ++v)
    codes[v] = hn::BitCast(kWords, hn::LoadU(kInts, from + v * kLanes));
  return codes;
}

HWY_INLINE void store_codes(const Codes& codes, int32_t* to) {
  for (size_t v = 0; v < kVectors; ++v)
    hn::StoreU(hn::BitCast(kInts, codes[v]), kInts, to + v * kLanes);
}

HWY_INLINE Codes dry_codes() {
  Codes codes;
  for (Words& some : codes) some = hn::Zero(kWords);
  return codes;
}

HWY_INLINE bool are_dry(const Codes& codes) {
  Words any = codes[0];
  for (size_t v = 1; v < kVectors; ++v) any = hn::Or(any, codes[v]);
  return hn::AllTrue(kWords, any == hn::Zero(kWords));
}

// Each lane's least and greatest code.
struct Extremes {
  static HWY_INLINE Extremes of_none() {
    return {hn::Set(kInts, INT32_MAX), hn::Set(kInts, INT32_MIN)};
  }

  HWY_INLINE void add(Words codes) {
    least = hn::Min(least, hn::BitCast(kInts, codes));
    most = hn::Max(most, hn::BitCast(kInts, codes));
  }
  HWY_INLINE void add_wet(Words words) {
    const Ints codes = hn::BitCast(kInts, words);
    const auto wet = codes != hn::Zero(kInts);
    least = hn::IfThenElse(wet, hn::Min(least, codes), least);
    most = hn::IfThenElse(wet, hn::Max(most, codes), most);
  }

  Ints least, most;
};

// How some numbers would be written. `spare` offsets, from 0, stand for none of them.
struct Frame {
  HWY_INLINE Frame(const Extremes& extremes, uint32_t spare)
      : base(static_cast<uint32_t>(hn::GetLane(hn::MinOfLanes(kInts, extremes.least))) - spare) {
    const auto most = static_cast<uint32_t>(hn::GetLane(hn::MaxOfLanes(kInts, extremes.most)));
    width = std::bit_width(uint64_t{most - base - spare} + spare);
  }

  HWY_INLINE uint8_t* put(const Codes& offsets, uint32_t flag, uint8_t* out) const {
    const uint32_t size_class = (base != 0) + (base + 0x80 > 0xff) + (base + 0x8000 > 0xffff);
    const uint32_t head = width | flag | size_class << kBaseShift;
    *out = static_cast<uint8_t>(head);
    std::memcpy(out + 1, &base, sizeof base);
    out += 1 + base_bytes(head);
    pack(offsets, width, out);
    return out + size_t{4} * width;
  }

  uint32_t base, width;
};

// Returns the block's end. It has changes only if there are codes `before`, and that is shorter.
HWY_INLINE uint8_t* put_block(const Codes& codes, const int32_t* before, uint8_t* out) {
  if (are_dry(codes)) return *out = kAllDry, out + 1;
  Extremes of_codes = Extremes::of_none();
  for (const Words some : codes) of_codes.add_wet(some);
  const Frame alone(of_codes, 1);

  Codes offsets;
  if (before) {
    offsets = load_codes(before);
    Extremes of_changes = Extremes::of_none();
    for (size_t v = 0; v < kVectors; ++v) of_changes.add(offsets[v] = codes[v] - offsets[v]);
    if (const Frame changes(of_changes, 0); changes.width < std::min(alone.width, kWidest + 1)) {
      for (Words& some : offsets) some = some - hn::Set(kWords, changes.base);
      return changes.put(offsets, kChanges, out);
    }
  }
  if (alone.width > kWidest) [[unlikely]] {
    int32_t whole[kBlockCells];
    store_codes(codes, whole);
    *out = kWhole;
    std::memcpy(out + 1, whole, sizeof whole);
    return out + kLargestBlock;
  }
  for (size_t v = 0; v < kVectors; ++v) {
    offsets[v] =
        hn::IfThenZeroElse(codes[v] == hn::Zero(kWords), codes[v] - hn::Set(kWords, alone.base));
  }
  return alone.put(offsets, 0, out);
}

// Takes `codes` from those of the step before to the block's, and `in` past it. Returns false if
// no block begins at `in` and lies before `end`.
[[nodiscard]] HWY_INLINE bool get_block(const uint8_t*& in, const uint8_t* end, Codes& codes) {
  const uint8_t* const block = in;
  const BlockShape& shape = kBlockShapes[*block];
  const auto base = [&]() HWY_ATTR {
    const auto bits = static_cast<int64_t>(load<uint64_t>(block) << shape.up);
    return hn::Set(kWords, static_cast<uint32_t>(bits >> shape.down));
  };
  in += shape.bytes;
  if (in > end) [[unlikely]] {
    return false;
  }
  if (shape.kind == BlockShape::kOffsetsOfChanges) [[likely]] {
    const Codes offsets = unpack(block + shape.offsets_start, shape.width);
    for (size_t v = 0; v < kVectors; ++v) codes[v] += offsets[v] + base();
  } else if (shape.kind == BlockShape::kOffsets) {
    codes = unpack(block + shape.offsets_start, shape.width);
    for (Words& some : codes) some = hn::IfThenElseZero(some != hn::Zero(kWords), some + base());
  } else if (shape.kind == BlockShape::kDry) {
    codes = dry_codes();
  } else if (shape.kind == BlockShape::kWholeCodes) {
    for (size_t v = 0; v < kVectors; ++v) codes[v] = load_words(block + 1 + v * sizeof(Words));
  } else {
    return false;
  }
  return true;
}

}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
