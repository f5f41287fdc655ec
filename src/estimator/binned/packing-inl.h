// Packs 32 numbers of 0 to 16 bits each. They come as 16 pairs, which are laid end to end, lowest
// bit first. Neither direction has a branch, and both may touch 64 bytes.
#if defined(QUORRA_BINNED_PACKING_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_BINNED_PACKING_INL_H_
#undef QUORRA_BINNED_PACKING_INL_H_
#else
#define QUORRA_BINNED_PACKING_INL_H_
#endif

#include <hwy/highway.h>

#include "estimator/binned/blocks.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

constexpr size_t kPairs = kBlockCells / 2;
constexpr hn::CappedTag<uint32_t, kPairs> kWords;
using Words = hn::Vec<decltype(kWords)>;
constexpr size_t kLanes = hn::MaxLanes(kWords);
constexpr size_t kPairVectors = kPairs / kLanes;

// The first number of each pair, and then the second of each.
using Pairs = std::array<Words, 2 * kPairVectors>;

// A plain copy would go through memory in halves with AVX2, and the next load would wait for them.
HWY_INLINE Words load_words(const void* from) {
#if HWY_TARGET == HWY_SCALAR
  return hn::Set(kWords, load<uint32_t>(from));
#else
  const hn::Repartition<uint8_t, decltype(kWords)> bytes;
  return hn::BitCast(kWords, hn::LoadU(bytes, static_cast<const uint8_t*>(from)));
#endif
}

HWY_INLINE void store_words(Words words, void* to) {
#if HWY_TARGET == HWY_SCALAR
  std::memcpy(to, &words, sizeof words);
#else
  const hn::Repartition<uint8_t, decltype(kWords)> bytes;
  hn::StoreU(hn::BitCast(bytes, words), bytes, static_cast<uint8_t*>(to));
#endif
}

// As std::bit_width(), which has a branch for 0, but only for numbers under 2^63.
HWY_INLINE uint32_t width_of(uint64_t number) { return 63 - __builtin_clzll(2 * number + 1); }

// Joins all the lanes of each vector, in far fewer steps than it takes for one vector at a time.
// The count is a power of two, and at most that of the lanes, unless there is only one lane.
template <class D, size_t kCount>
HWY_INLINE void join_lanes(D d, std::array<hn::Vec<D>, kCount> vectors, auto join,
                           hn::TFromD<D>* results) {
  if constexpr (kLanes == 1) {
    for (size_t i = 0; i < kCount; ++i) results[i] = hn::GetLane(vectors[i]);
  } else {
    const auto halve = [&](auto first, auto second) HWY_ATTR {
      return join(ConcatEven(d, second, first), ConcatOdd(d, second, first));
    };
    for (size_t count = kCount / 2; count > 0; count /= 2) {
      for (size_t i = 0; i < count; ++i) vectors[i] = halve(vectors[2 * i], vectors[2 * i + 1]);
    }
    for (size_t lanes = kLanes; lanes > kCount; lanes /= 2)
      vectors[0] = halve(vectors[0], vectors[0]);
    hn::TFromD<D> all[kLanes];
    hn::StoreU(vectors[0], d, all);
    std::copy_n(all, kCount, results);
  }
}

#if HWY_TARGET <= HWY_AVX2

struct alignas(64) Packing {
  uint32_t low_word[kPairs], high_word[kPairs], down[kPairs], up[kPairs];
  uint64_t spill[kPairs / 2], twice;
  uint32_t width, mask;  // a broadcast from memory costs less than one from a register
};

constexpr auto kPackings = [] {
  std::array<Packing, kWidest + 1> tables{};
  for (uint32_t width = 0; width <= kWidest; ++width) {
    Packing& table = tables[width];
    table.width = width, table.twice = uint64_t{2} * width, table.mask = (1u << width) - 1;
    for (uint32_t lane = 1; lane < kPairs / 2; lane += 2) table.spill[lane] = (64 - 4 * width) % 64;
    for (uint32_t lane = 0; lane < kPairs; ++lane) {
      const uint32_t start = lane * 2 * width;
      table.low_word[lane] = start / 32;
      table.high_word[lane] = start / 32 + (start % 32 + 2 * width > 32);
      table.down[lane] = start % 32;
      table.up[lane] = (32 - start % 32) % 32;
    }
  }
  return tables;
}();

HWY_INLINE Pairs unpack(const uint8_t* in, size_t width) {
  const Packing& table = kPackings[width];
  const Words mask = hn::Set(kWords, table.mask);
  Pairs numbers;
  for (size_t v = 0; v < kPairVectors; ++v) {
    const Words words = load_words(in + v * kLanes * width / 4);
    const Words low =
        hn::TableLookupLanes(words, hn::IndicesFromVec(kWords, hn::Load(kWords, table.low_word)));
    const Words high =
        hn::TableLookupLanes(words, hn::IndicesFromVec(kWords, hn::Load(kWords, table.high_word)));
    const Words pairs =
        hn::Or(low >> hn::Load(kWords, table.down), high << hn::Load(kWords, table.up));
    numbers[v] = hn::And(pairs, mask);
    numbers[kPairVectors + v] = hn::And(pairs >> hn::Set(kWords, table.width), mask);
  }
  return numbers;
}

// Pairs are joined into fours, and those into eights, which fill whole bytes.
HWY_INLINE void pack(const Pairs& numbers, uint32_t width, uint8_t* out) {
  const Packing& table = kPackings[width];
  const hn::Repartition<uint64_t, decltype(kWords)> wide;
  const auto twice = hn::Set(wide, table.twice);
  for (size_t v = 0; v < kPairVectors; ++v) {
    const auto pairs = hn::BitCast(
        wide, hn::Or(numbers[v], numbers[kPairVectors + v] << hn::Set(kWords, table.width)));
    const auto fours =
        hn::Or(hn::And(pairs, hn::Set(wide, UINT32_MAX)), hn::ShiftRight<32>(pairs) << twice);
    const auto carried = hn::ShiftRightLanes<1>(wide, fours) << twice << twice;
    alignas(64) uint64_t eights[kLanes / 2];
    hn::Store(hn::Or(fours >> hn::Load(wide, table.spill), carried), wide, eights);
    for (size_t i = 0; i < kLanes / 4; ++i)
      std::memcpy(out + (v * kLanes / 4 + i) * width, eights + 2 * i, 16);
  }
}

#else

HWY_INLINE Pairs unpack(const uint8_t* in, size_t width) {
  uint32_t plain[kBlockCells];
  for (size_t i = 0; i < kBlockCells; ++i) {
    plain[i / 2 + i % 2 * kPairs] =
        load<uint32_t>(in + i * width / 8) >> i * width % 8 & ((1u << width) - 1);
  }
  Pairs numbers;
  for (size_t v = 0; v < numbers.size(); ++v) numbers[v] = hn::LoadU(kWords, plain + v * kLanes);
  return numbers;
}

HWY_INLINE void pack(const Pairs& numbers, uint32_t width, uint8_t* out) {
  uint32_t plain[kBlockCells];
  for (size_t v = 0; v < numbers.size(); ++v) hn::StoreU(numbers[v], kWords, plain + v * kLanes);
  uint32_t waiting = 0, bits = 0;
  for (size_t i = 0; i < kBlockCells; ++i) {
    waiting |= plain[i / 2 + i % 2 * kPairs] << bits;
    bits += width;
    std::memcpy(out, &waiting, sizeof waiting);
    out += bits / 8, waiting >>= bits / 8 * 8, bits %= 8;
  }
}

#endif

}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
