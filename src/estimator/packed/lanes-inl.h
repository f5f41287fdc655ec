// What kernel/pack-inl.h lacks, and its operations for one number, so that each rule is written
// once for the definition and the kernel.
#if defined(QUORRA_PACKED_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_LANES
#undef QUORRA_PACKED_LANES
#else
#define QUORRA_PACKED_LANES
#endif

#include <bit>
#include "estimator/kernel/pack-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

using namespace estimator::HWY_NAMESPACE;

template <class Key>
constexpr int kKeyBits = 8 * sizeof(Key);
// Beyond a series' last marker.
template <class Key>
constexpr Key kNoKey = std::numeric_limits<Key>::max();

template <class T>
concept Number = std::is_arithmetic_v<T>;

template <Number T>
HWY_INLINE T pick(bool where, T yes, std::type_identity_t<T> no) {
  return where ? yes : no;
}
template <Number T>
HWY_INLINE T min(T a, std::type_identity_t<T> b) {
  return std::min(a, b);
}
template <Number T>
HWY_INLINE T max(T a, std::type_identity_t<T> b) {
  return std::max(a, b);
}
using std::abs, std::floor, std::sqrt;
template <class Real>
HWY_INLINE Pack<Real> floor(Pack<Real> value) {
  return hn::Floor(value.v);
}
template <class To>
HWY_INLINE To convert(Number auto value) {
  return static_cast<To>(value);
}
template <class To>
HWY_INLINE To reinterpret(Number auto value) {
  return std::bit_cast<To>(value);
}
HWY_INLINE bool negated(bool flag) { return !flag; }
template <class Key>
HWY_INLINE Flags<Key> negated(Flags<Key> flags) {
  return ~flags;
}
HWY_INLINE bool any(bool flag) { return flag; }
template <class Key>
HWY_INLINE bool any(Flags<Key> flags) {
  return flags.any();
}

// One number for each series of a tile.
template <class T>
struct alignas(kTileCells * sizeof(T)) Line : std::array<T, kTileCells> {
  HWY_INLINE Pack<T> pack(size_t lane) const { return Pack<T>::load(this->data() + lane); }
  HWY_INLINE void set(size_t lane, Pack<T> value) { value.store(this->data() + lane); }
  static Line of(T value) {
    Line line;
    line.fill(value);
    return line;
  }
};

// Keeps GCC from loading it again for each use.
template <class T>
HWY_INLINE Pack<T> in_register(Pack<T> value) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  asm("" : "+v"(value.v.raw));
#endif
  return value;
}

// 0 in the lanes of `where`.
template <class Key>
HWY_INLINE Pack<Key> unless(Flags<Key> where, Pack<Key> value) {
  return hn::IfThenZeroElse(where.mask, value.v);
}

// value + where, in one instruction, for vectors of any width.
template <class Tag>
HWY_INLINE hn::Vec<Tag> plus_one(Tag tag, hn::Vec<Tag> value, hn::Mask<Tag> where) {
  if constexpr (HWY_TARGET > HWY_AVX3) return hn::Sub(value, hn::VecFromMask(tag, where));
  return hn::IfThenElse(where, hn::Add(value, hn::Set(tag, 1)), value);
}

// From integers of the same size or a smaller one.
template <class T, class Small>
HWY_INLINE Pack<T> load_narrow(const Small* from) {
  using Tag = std::remove_const_t<decltype(kTag<T>)>;
  using Middle = std::conditional_t<std::is_signed_v<Small>, int32_t, uint32_t>;
  using Wide = std::conditional_t<std::is_signed_v<Small>, T, std::make_unsigned_t<T>>;
  const auto small = hn::LoadU(hn::Rebind<Small, Tag>(), from);
  if constexpr (sizeof(Small) == sizeof(T)) {
    return hn::BitCast(Tag(), small);
  } else if constexpr (sizeof(T) == 8 && sizeof(Small) < 4) {
    return hn::BitCast(Tag(),
                       hn::PromoteTo(kTag<Wide>, hn::PromoteTo(hn::Rebind<Middle, Tag>(), small)));
  } else {
    return hn::BitCast(Tag(), hn::PromoteTo(kTag<Wide>, small));
  }
}

// Keeps the lowest bits.
template <class Key, class Small>
HWY_INLINE void store_narrow(Pack<Key> value, Small* to) {
  if constexpr (sizeof(Small) == sizeof(Key)) {
    value.store(to);
  } else if constexpr (sizeof(Small) == 1) {
    store_bytes(value, to);
  } else {
    const hn::Rebind<Small, std::remove_const_t<decltype(kTag<Key>)>> small;
    hn::StoreU(hn::TruncateTo(small, reinterpret<std::make_unsigned_t<Key>>(value).v), small, to);
  }
}

// Keeps the sign.
template <int kBits, class Key>
HWY_INLINE Pack<Key> shift_down(Pack<Key> value) {
  return hn::ShiftRight<kBits>(value.v);
}
// Brings in zeros.
template <class Key>
HWY_INLINE Pack<Key> shift_down(Pack<Key> value, Like<Key> bits) {
  using Bits = std::make_unsigned_t<Key>;
  return reinterpret<Key>(
      Pack<Bits>(hn::Shr(reinterpret<Bits>(value).v, reinterpret<Bits>(bits).v)));
}

template <class Tag>
HWY_INLINE uint64_t bits_of(Tag tag, hn::Mask<Tag> mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(tag, mask, reinterpret_cast<uint8_t*>(&bits));
  asm("" : "+r"(bits));  // or GCC counts them with slow 16-bit instructions
  return bits;
}
template <class Key>
HWY_INLINE uint64_t bits_of(Flags<Key> flags) {
  return bits_of(kTag<Key>, flags.mask);
}

// For each set of up to eight lanes: how many of them come before each lane, and which they are.
template <class Key>
struct LaneSets {
  constexpr LaneSets() {
    for (size_t set = 0; set < before.size(); ++set) {
      for (int lane = 0, count = 0; lane < 8; count += set >> lane++ & 1)
        before[set][lane] = count, members[set][count] = lane % kLanes<Key>;
    }
  }
  alignas(kCacheLine) std::array<std::array<Key, 8>, 256> before{}, members{};
};
template <class Key>
constexpr LaneSets<Key> kLaneSets;

// Stores the lanes of `where`, and returns their number. It writes a whole vector.
template <class Key>
HWY_INLINE size_t compress(Flags<Key> where, Pack<Key> value, void* to) {
  const uint64_t set = bits_of(where);
  if constexpr (HWY_TARGET == HWY_AVX2) {  // Highway's own copies its table at every call
    const auto places = hn::SetTableIndices(kTag<Key>, kLaneSets<Key>.members[set].data());
    Pack<Key>(hn::TableLookupLanes(value.v, places)).store(to);
  } else {
    Pack<Key>(hn::Compress(value.v, where.mask)).store(to);
  }
  return std::popcount(set);
}

// The lanes of `where` take the next keys at `from`, which moves on. It reads a whole vector.
template <class Key>
HWY_INLINE Pack<Key> expand(Flags<Key> where, const std::byte*& from, Pack<Key> others) {
  const uint64_t set = bits_of(where);
  const Pack<Key> next = Pack<Key>::load(from);
  from += sizeof(Key) * std::popcount(set);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  if constexpr (kLanes < Key >> 8) {  // Highway lacks this
    return typename Pack<Key>::Vector{
        _mm512_mask_expand_epi32(others.v.raw, where.mask.raw, next.v.raw)};
  }
#endif
  const auto places = hn::SetTableIndices(kTag<Key>, kLaneSets<Key>.before[set].data());
  return pick(where, Pack<Key>(hn::TableLookupLanes(next.v, places)), others);
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
