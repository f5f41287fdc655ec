// One number for each of several series, with the operators of a scalar. Like every file here, it
// is compiled once for each instruction set (see vector_sketch.cpp).
#if defined(QUORRA_KERNEL_PACK) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_PACK
#undef QUORRA_KERNEL_PACK
#else
#define QUORRA_KERNEL_PACK
#endif

#include <hwy/highway.h>

#include <array>
#include <cstring>

#include "estimator/estimator.h"
#include "estimator/keys.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

template <class T>
constexpr hn::CappedTag<T, kTileCells> kTag;
template <class T>
constexpr size_t kLanes = hn::MaxLanes(kTag<T>);

// One bool for each series.
template <class Key>
struct Flags {
  hn::Mask<hn::CappedTag<Key, kTileCells>> mask;

  static HWY_INLINE Flags all(bool value) {
    return {hn::FirstN(kTag<Key>, value ? kLanes<Key> : 0)};
  }
  static HWY_INLINE Flags from_bits(uint64_t bits) {
    bits &= (1 << kLanes<Key>)-1;
    return {hn::LoadMaskBits(kTag<Key>, reinterpret_cast<const uint8_t*>(&bits))};
  }
  HWY_INLINE uint32_t bits() const {
    uint64_t bits = 0;
    hn::StoreMaskBits(kTag<Key>, mask, reinterpret_cast<uint8_t*>(&bits));
    return bits;
  }
  HWY_INLINE bool any() const { return !hn::AllFalse(kTag<Key>, mask); }
  HWY_INLINE Flags operator&(Flags other) const { return {hn::And(mask, other.mask)}; }
  HWY_INLINE Flags operator|(Flags other) const { return {hn::Or(mask, other.mask)}; }
  HWY_INLINE Flags operator~() const { return {hn::Not(mask)}; }
};

template <class T>
struct Pack {
  using Vector = hn::Vec<hn::CappedTag<T, kTileCells>>;
  using Bools = Flags<KeyOf<T>>;
  Vector v;

  Pack() = default;
  HWY_INLINE Pack(Vector vector) : v(vector) {}
  HWY_INLINE Pack(Scalar auto value) : v(hn::Set(kTag<T>, static_cast<T>(value))) {}

  static HWY_INLINE Pack load(const void* from) {
    return hn::LoadU(kTag<T>, static_cast<const T*>(from));
  }
  HWY_INLINE void store(void* to) const { hn::StoreU(v, kTag<T>, static_cast<T*>(to)); }

  HWY_INLINE Pack operator+(Pack other) const { return hn::Add(v, other.v); }
  HWY_INLINE Pack operator-(Pack other) const { return hn::Sub(v, other.v); }
  HWY_INLINE Pack operator*(Pack other) const { return hn::Mul(v, other.v); }
  HWY_INLINE Pack operator/(Pack other) const { return hn::Div(v, other.v); }
  HWY_INLINE Pack operator&(Pack other) const { return hn::And(v, other.v); }
  HWY_INLINE Pack operator|(Pack other) const { return hn::Or(v, other.v); }
  HWY_INLINE Pack operator^(Pack other) const { return hn::Xor(v, other.v); }
  HWY_INLINE Pack operator<<(int bits) const { return hn::ShiftLeftSame(v, bits); }
  HWY_INLINE Pack operator>>(int bits) const { return hn::ShiftRightSame(v, bits); }
  HWY_INLINE Pack operator<<(Pack bits) const { return hn::Shl(v, bits.v); }
  HWY_INLINE Pack operator~() const { return hn::Not(v); }
  HWY_INLINE Pack operator-() const { return hn::Neg(v); }

  HWY_INLINE Bools operator<(Pack other) const { return bools(hn::Lt(v, other.v)); }
  HWY_INLINE Bools operator>(Pack other) const { return other < *this; }
  HWY_INLINE Bools operator<=(Pack other) const { return ~(other < *this); }
  HWY_INLINE Bools operator>=(Pack other) const { return ~(*this < other); }
  HWY_INLINE Bools operator==(Pack other) const { return bools(hn::Eq(v, other.v)); }
  HWY_INLINE Bools operator!=(Pack other) const { return bools(hn::Ne(v, other.v)); }
  HWY_INLINE Bools has(Pack bit) const { return bools(hn::TestBit(v, bit.v)); }

 private:
  static HWY_INLINE Bools bools(auto mask) { return {hn::RebindMask(kTag<KeyOf<T>>, mask)}; }
};

template <class T>
using Like = std::type_identity_t<Pack<T>>;

// where ? yes : no
template <class T>
HWY_INLINE Pack<T> pick(Flags<KeyOf<T>> where, Pack<T> yes, Like<T> no) {
  if constexpr (HWY_TARGET == HWY_AVX2 && std::is_integral_v<T>) {
    // GCC puts a needless comparison before each blend of integers, but not of floats.
    constexpr hn::RebindToFloat<std::remove_const_t<decltype(kTag<T>)>> floats;
    const auto picked = hn::IfThenElse(hn::RebindMask(floats, where.mask),
                                       hn::BitCast(floats, yes.v), hn::BitCast(floats, no.v));
    return hn::BitCast(kTag<T>, picked);
  } else {
    return hn::IfThenElse(hn::RebindMask(kTag<T>, where.mask), yes.v, no.v);
  }
}
template <class T>
HWY_INLINE Pack<T> min(Pack<T> a, Like<T> b) {
  return hn::Min(a.v, b.v);
}
template <class T>
HWY_INLINE Pack<T> max(Pack<T> a, Like<T> b) {
  return hn::Max(a.v, b.v);
}
template <class T>
HWY_INLINE Pack<T> clamp(Pack<T> value, Like<T> low, Like<T> high) {
  return min(max(value, low), high);
}
template <class T>
HWY_INLINE Pack<T> abs(Pack<T> value) {
  return hn::Abs(value.v);
}
template <class T>
HWY_INLINE Pack<T> sqrt(Pack<T> value) {
  return hn::Sqrt(value.v);
}

// value + where, in one instruction.
template <class Key>
HWY_INLINE Pack<Key> plus(Pack<Key> value, Flags<Key> where) {
  if constexpr (HWY_TARGET <= HWY_AVX3) return pick(where, value + 1, value);
  return value - hn::VecFromMask(kTag<Key>, where.mask);
}
template <class Key>
HWY_INLINE Pack<Key> minus(Pack<Key> value, Flags<Key> where) {
  if constexpr (HWY_TARGET <= HWY_AVX3) return pick(where, value - 1, value);
  return value + hn::VecFromMask(kTag<Key>, where.mask);
}

// For each series, kWidth entries in a row, from its own `first`, which is below the power of two
// kPlaces. The entries slide down by each bit of `first` in turn, which takes few instructions.
template <int kWidth, int kPlaces, class T>
HWY_INLINE std::array<Pack<T>, kWidth> slice(Pack<KeyOf<T>> first,
                                             std::array<Pack<T>, kPlaces + kWidth - 1> entries) {
  if constexpr (kPlaces == 1) {
    return entries;
  } else {
    constexpr int kHalf = kPlaces / 2;
    std::array<Pack<T>, kHalf + kWidth - 1> slid;
    const auto upper = first.has(kHalf);
#pragma GCC unroll 32
    for (size_t i = 0; i < slid.size(); ++i) slid[i] = pick(upper, entries[i + kHalf], entries[i]);
    return slice<kWidth, kHalf, T>(first, slid);
  }
}

// As static_cast and std::bit_cast, between a float and the integer of its size. A float that no
// integer is near, as in a lane that is not used, gives any integer.
template <class To, class From>
HWY_INLINE Pack<To> convert(Pack<From> value) {
  // Without vectors, Highway's is a cast, which is undefined for those.
  if constexpr (HWY_TARGET >= HWY_EMU128 && std::is_integral_v<To>)
    value = pick(abs(value) < -From(std::numeric_limits<To>::min()), value, 0);
  return hn::ConvertTo(kTag<To>, value.v);
}
template <class To, class From>
HWY_INLINE Pack<To> reinterpret(Pack<From> value) {
  return hn::BitCast(kTag<To>, value.v);
}

// convert() for a count. Highway's own also saturates, which takes five instructions on x86.
template <class Real>
HWY_INLINE Pack<KeyOf<Real>> truncate(Pack<Real> small) {
  constexpr Real kFirstWhole = KeyOf<Real>{1} << (std::numeric_limits<Real>::digits - 1);
  return reinterpret<KeyOf<Real>>(Pack<Real>(hn::Floor(small.v)) + kFirstWhole) -
         std::bit_cast<KeyOf<Real>>(kFirstWhole);
}

// All ones where the sign bit is set. Comparisons are the scarcest instructions on AVX-512, so the
// hottest code tests signs instead.
template <class T>
HWY_INLINE Pack<KeyOf<T>> sign_of(Pack<T> value) {
  return hn::BroadcastSignBit(reinterpret<KeyOf<T>>(value).v);
}

// `value` where `bits` are all ones, and 0 where they are zeros.
template <class T>
HWY_INLINE Pack<T> only(Pack<KeyOf<T>> bits, Pack<T> value) {
  return reinterpret<T>(bits) & value;
}

// out[i] = table[index[i]], where `last` is the highest index and a power of two. Plain loads, a
// batch at a time, are faster than gather instructions. Shuffles are faster still, for the short
// tables of a study's first rounds.
template <size_t kCount, class Real>
HWY_INLINE void look_up(const Real* table, [[maybe_unused]] int last,
                        const Pack<KeyOf<Real>> (&index)[kCount], Pack<Real>* out) {
#if HWY_TARGET <= HWY_AVX3
  if constexpr (sizeof(Real) == 4) {
    constexpr int kShuffled = 32, kLongestShuffled = 256;
    if (last >= kShuffled && last <= kLongestShuffled) {
      __m512 found[kCount];
#pragma GCC unroll 16
      for (size_t i = 0; i < kCount; ++i) found[i] = _mm512_set1_ps(table[last]);
      for (int end = last; end > 0; end -= kShuffled) {
        const __m512 low = _mm512_loadu_ps(table + end - kShuffled);
        const __m512 high = _mm512_loadu_ps(table + end - kShuffled / 2);
#pragma GCC unroll 16
        for (size_t i = 0; i < kCount; ++i) {
          found[i] = _mm512_mask_mov_ps(found[i], (index[i] < end).mask.raw,
                                        _mm512_permutex2var_ps(low, index[i].v.raw, high));
        }
      }
#pragma GCC unroll 16
      for (size_t i = 0; i < kCount; ++i) out[i].v.raw = found[i];
      return;
    }
  }
#endif
  for (size_t i = 0; i < kCount; ++i) {
#pragma GCC unroll 16
    for (size_t byte = 0; byte < sizeof(Pack<Real>); byte += sizeof(Real)) {
      KeyOf<Real> place;
      std::memcpy(&place, reinterpret_cast<const std::byte*>(&index[i]) + byte, sizeof place);
      std::memcpy(reinterpret_cast<std::byte*>(&out[i]) + byte, &table[place], sizeof(Real));
    }
  }
}

template <class Real>
HWY_INLINE Pack<KeyOf<Real>> to_key(Pack<Real> value) {
  using Keys = Pack<KeyOf<Real>>;
  const Keys bits = reinterpret<KeyOf<Real>>(value);
#if HWY_TARGET == HWY_AVX2
  const Keys negated = Keys(std::numeric_limits<KeyOf<Real>>::min()) - bits;
  return reinterpret<KeyOf<Real>>(
      Pack<Real>(hn::IfNegativeThenElse(value.v, reinterpret<Real>(negated).v, value.v)));
#elif HWY_TARGET <= HWY_AVX3
  return abs(bits) ^ (bits & std::numeric_limits<KeyOf<Real>>::min());
#else
  const Keys sign = sign_of(value);
  return (bits ^ (sign & std::numeric_limits<KeyOf<Real>>::max())) - sign;
#endif
}

template <class Real>
HWY_INLINE Pack<Real> to_value(Pack<KeyOf<Real>> key) {
  const auto sign = key & std::numeric_limits<KeyOf<Real>>::min();
  return reinterpret<Real>(min(abs(key), kLargestKey<Real>) | sign);
}

template <class Key>
HWY_INLINE void store_bytes(Pack<Key> small, uint8_t* to) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  if constexpr (sizeof(Key) == 4) {  // Highway takes two instructions
    return _mm_storeu_si128(reinterpret_cast<__m128i*>(to), _mm512_cvtepi32_epi8(small.v.raw));
  }
#endif
  const hn::Rebind<uint8_t, std::remove_const_t<decltype(kTag<Key>)>> bytes;
  hn::StoreU(hn::TruncateTo(bytes, reinterpret<std::make_unsigned_t<Key>>(small).v), bytes, to);
}

template <class Key>
HWY_INLINE Pack<Key> load_bytes(const uint8_t* from) {
  using Tag = std::remove_const_t<decltype(kTag<Key>)>;
  const auto ints =
      hn::PromoteTo(hn::Rebind<int32_t, Tag>(), hn::LoadU(hn::Rebind<uint8_t, Tag>(), from));
  if constexpr (sizeof(Key) == 4) {
    return ints;
  } else {
    return hn::PromoteTo(Tag(), ints);
  }
}

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
