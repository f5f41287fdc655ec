// The inner loop's two halves: finding a value's gap, and counting it.
#if defined(QUORRA_KERNEL_COUNT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_COUNT
#undef QUORRA_KERNEL_COUNT
#else
#define QUORRA_KERNEL_COUNT
#endif

#include "estimator/kernel/pack-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// The key at which a binary search of `kCount` keys arrives after taking the given turns.
template <int kCount, class Key, class... Turns>
HWY_INLINE Pack<Key> pivot(const Pack<Key>* keys, Flags<Key> right, Turns... later) {
  constexpr int kHalf = kCount / 2;
  if constexpr (sizeof...(later) == 0) {
    return pick(right, keys[kHalf + 1 + kHalf / 2], keys[kHalf / 2]);
  } else {
    return pick(right, pivot<kHalf>(keys + kHalf + 1, later...), pivot<kHalf>(keys, later...));
  }
}

// Appends a bit to a number that is found from the top down. Either way takes one or two
// instructions.
template <int kBit, class Key>
HWY_INLINE Pack<Key> with_bit(Pack<Key> found, Flags<Key> set) {
  if constexpr (HWY_TARGET <= HWY_AVX3) return pick(set, found | kBit, found);
  return plus(found + found, set);
}

template <int kCount, class Key, class... Turns>
HWY_INLINE Pack<Key> search_on(const Pack<Key>* keys, Pack<Key> x, Pack<Key> found,
                               Turns... turns) {
  constexpr int kStride = (kCount + 1) >> (sizeof...(turns) + 1);
  if constexpr (kStride == 0) {
    return found;
  } else {
    const Flags<Key> right = pivot<kCount>(keys, turns...) < x;
    return search_on<kCount>(keys, x, with_bit<kStride>(found, right), turns..., right);
  }
}

// How many of `kCount` ascending keys are below x. kCount + 1 is a power of two.
template <int kCount, class Key>
HWY_INLINE Pack<Key> count_below(const Pack<Key>* keys, Pack<Key> x) {
  const Flags<Key> right = keys[kCount / 2] < x;
  return search_on<kCount>(keys, x, with_bit<kCount / 2 + 1>(Pack<Key>(0), right), right);
}

// Four bits for each marker, so that a few registers can count the next few runs.
template <class Key, int kMarkers>
class Tally {
 public:
  static constexpr uint32_t kCapacity = 15;

  HWY_INLINE Tally() {
#pragma GCC unroll 4
    for (Pack<Key>& nibbles : nibbles_) nibbles = 0;
  }

  // Counts a value for the markers above its gap.
  HWY_INLINE void add(Pack<Key> code) {
#pragma GCC unroll 4
    for (int i = 0; i < kWords; ++i) nibbles_[i] = nibbles_[i] + ones_from(code, i);
  }

  HWY_INLINE void add_to(Pack<Key>* words) const {
#pragma GCC unroll 31
    for (int i = 0; i < kMarkers; ++i) {
      words[i] = words[i] + (nibbles_[i / kPerWord] >> 4 * (i % kPerWord) & 15);
    }
  }

 private:
  static constexpr int kPerWord = 2 * sizeof(Key);
  static constexpr int kWords = (kMarkers + 1) / kPerWord;
  static constexpr Key kOnes = ~std::make_unsigned_t<Key>{0} / 15;

  // ones_from(), by word and code.
  static constexpr auto kTable = [] {
    std::array<std::array<Key, kMarkers + 1>, kWords> table{};
    for (int code = 0; code <= kMarkers; ++code) {
      for (int i = code; i <= kMarkers; ++i)
        table[i / kPerWord][code] |= Key{1} << 4 * (i % kPerWord);
    }
    return table;
  }();

  static HWY_INLINE Pack<Key> ones_from(Pack<Key> code, int word) {
    if constexpr (kLanes<Key> == kMarkers + 1) {
      return hn::TableLookupLanes(Pack<Key>::load(&kTable[word]).v,
                                  hn::IndicesFromVec(kTag<Key>, code.v));
    }
    if constexpr (HWY_TARGET == HWY_AVX2) {  // where a shift by the whole width or more gives 0
      const Pack<Key> bits = word == 0 ? code << 2 : max((code << 2) - 4 * kPerWord * word, 0);
      return Pack<Key>(kOnes) << bits;
    }
    Pack<Key> ones = Pack<Key>(kOnes) << ((code & (kPerWord - 1)) << 2);
    if (word > 0) ones = pick(code > word * kPerWord - 1, ones, kOnes);
    return word + 1 < kWords ? pick(code > (word + 1) * kPerWord - 1, Pack<Key>(0), ones) : ones;
  }

  Pack<Key> nibbles_[kWords];
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
