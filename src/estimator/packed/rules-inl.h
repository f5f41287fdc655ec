// What every rule asks about keys and markers. `I` is a key, or a Pack of them; counts have that
// type too.
#if defined(QUORRA_PACKED_RULES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_RULES
#undef QUORRA_PACKED_RULES
#else
#define QUORRA_PACKED_RULES
#endif

#include "estimator/packed/lanes-inl.h"
#include "estimator/packed/model.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// At least `up_to` values are at or below the key, and at most `below` are below it.
template <class I>
struct Bounds {
  I key, up_to, below;
  bool operator==(const Bounds&) const = default;
};

template <class I>
HWY_INLINE Bounds<I> pick(decltype(I() < I()) where, const Bounds<I>& yes, const Bounds<I>& no) {
  return {pick(where, yes.key, no.key), pick(where, yes.up_to, no.up_to),
          pick(where, yes.below, no.below)};
}

template <class Real, class I = KeyOf<Real>>
struct Rules {
  using Key = KeyOf<Real>;
  using F = decltype(convert<Real>(I()));
  using Flag = decltype(I() < I());
  using Marker = Bounds<I>;

  static HWY_INLINE F real(I count) { return convert<Real>(count); }

  // The place of a positive number's highest bit.
  static HWY_INLINE I top_bit(I x) {
    constexpr int kMantissaBits = std::numeric_limits<Real>::digits - 1;
    constexpr int kBias = std::numeric_limits<Real>::max_exponent - 1;
    return (reinterpret<Key>(real(x & ~(x >> 1))) >> kMantissaBits) - kBias;
  }
  static HWY_INLINE I lowest_bit(I key) {
    const I capped = key | Key{1} << (kKeyBits<Key> - 2);
    return capped & -capped;
  }
  // About half of b - a, which cannot overflow.
  static HWY_INLINE I half_way(I a, I b) { return (b >> 1) - (a >> 1); }
  // The key in (a, b] that ends in the most zeros.
  static HWY_INLINE I roundest(I a, I b) {
    const I differ = a ^ b;
    return pick(differ < 0, I(0), b & (I(-1) << top_bit((differ & kNoKey<Key>) | 1)));
  }
  // Whether a key is likely to be stored in one byte.
  static HWY_INLINE Flag is_short(I before, I key) {
    return lowest_bit(key) > half_way(before, key) >> tuning::kShortBits;
  }

  // The most values that may lie on either side of a key, plus one.
  static HWY_INLINE I doubt(const Marker& x) { return max(x.below - x.up_to + 1, 0); }
  // A guess at the values between two markers, plus one. Each one's rank is taken to be half way
  // between its bounds.
  static HWY_INLINE F mass(const Marker& a, const Marker& b) {
    return max(real(b.below - a.up_to + 1) - real(doubt(a) + doubt(b)) * 0.5f, 0);
  }
};

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
