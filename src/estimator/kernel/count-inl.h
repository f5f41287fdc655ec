// The inner loop's two halves: finding a value's gap, and counting it.
#if defined(QUORRA_KERNEL_COUNT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_COUNT
#undef QUORRA_KERNEL_COUNT
#else
#define QUORRA_KERNEL_COUNT
#endif

#include "estimator/kernel/pack-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::HWY_NAMESPACE {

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

template <int kCount, class Key, class... Turns>
HWY_INLINE Pack<Key> search_on(const Pack<Key>* keys, Pack<Key> x, Pack<Key> found,
                               Turns... turns) {
  constexpr int kStride = (kCount + 1) >> (sizeof...(turns) + 1);
  if constexpr (kStride == 0) {
    return found;
  } else {
    const Flags<Key> right = pivot<kCount>(keys, turns...) < x;
    return search_on<kCount>(keys, x, pick(right, found | kStride, found), turns..., right);
  }
}

// How many of `kCount` ascending keys are below x. kCount + 1 is a power of two.
template <int kCount, class Key>
HWY_INLINE Pack<Key> count_below(const Pack<Key>* keys, Pack<Key> x) {
  const Flags<Key> right = keys[kCount / 2] < x;
  return search_on<kCount>(keys, x, pick(right, Pack<Key>(kCount / 2 + 1), 0), right);
}

// Four bits for each gap, so that a few registers can count the next few runs.
template <class Key, int kMarkers>
class Tally {
 public:
  static constexpr uint32_t kCapacity = 15;

  HWY_INLINE Tally() {
#pragma GCC unroll 4
    for (Pack<Key>& nibbles : nibbles_) nibbles = 0;
  }

  HWY_INLINE void add(Pack<Key> code) {
    const Pack<Key> one = hn::Shl(Pack<Key>(1).v, ((code & (kPerWord - 1)) << 2).v);
#pragma GCC unroll 4
    for (int i = 0; i < kWords; ++i) {
      const Flags<Key> here = (code & ~(kPerWord - 1)) == i * kPerWord;
      nibbles_[i] = kWords == 1 ? nibbles_[i] + one : pick(here, nibbles_[i] + one, nibbles_[i]);
    }
  }

  // Adds to each marker's word the values in its own gap and in all below.
  HWY_INLINE void add_to(Pack<Key>* words) const {
    Pack<Key> sum = 0;
#pragma GCC unroll 31
    for (int i = 0; i < kMarkers; ++i) {
      sum = sum + (nibbles_[i / kPerWord] >> 4 * (i % kPerWord) & 15);
      words[i] = words[i] + sum;
    }
  }

 private:
  static constexpr int kPerWord = 2 * sizeof(Key);
  static constexpr int kWords = (kMarkers + 1) / kPerWord;
  Pack<Key> nibbles_[kWords];
};

}  // namespace quorra::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
