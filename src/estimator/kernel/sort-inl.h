// Sorts a few values of each series in a vector.
#if defined(QUORRA_KERNEL_SORT) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_SORT
#undef QUORRA_KERNEL_SORT
#else
#define QUORRA_KERNEL_SORT
#endif

#include <bit>

#include "estimator/kernel/pack-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// Batcher's odd-even merge of two sorted halves, of every kStride-th place from kFirst. Places
// beyond the array's end count as the highest.
template <size_t kFirst, size_t kLength, size_t kStride, class Key, size_t kCount>
HWY_INLINE void merge_halves(Pack<Key> (&keys)[kCount]) {
  constexpr bool kPair = 2 * kStride == kLength;
  if constexpr (!kPair) {
    merge_halves<kFirst, kLength, 2 * kStride>(keys);
    merge_halves<kFirst + kStride, kLength, 2 * kStride>(keys);
  }
  constexpr size_t kEnd = std::min(kFirst + kLength, kCount);
#pragma GCC unroll 32
  for (size_t i = kFirst + (kPair ? 1 : 2) * kStride; i < kEnd; i += 2 * kStride) {
    const Pack<Key> low = keys[i - kStride].v, high = keys[i].v;
    keys[i - kStride] = min(low, high), keys[i] = max(low, high);
  }
}

template <size_t kFirst, size_t kLength, class Key, size_t kCount>
HWY_INLINE void sort_part(Pack<Key> (&keys)[kCount]) {
  if constexpr (kLength > 1) {
    sort_part<kFirst, kLength / 2>(keys);
    if constexpr (kFirst + kLength / 2 < kCount) {
      sort_part<kFirst + kLength / 2, kLength / 2>(keys);
      merge_halves<kFirst, kLength, 1>(keys);
    }
  }
}

template <class Key, size_t kCount>
HWY_NOINLINE void sort(Pack<Key> (&keys)[kCount]) {
  sort_part<0, std::bit_ceil(kCount)>(keys);
}

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
