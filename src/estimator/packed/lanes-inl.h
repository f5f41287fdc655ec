// What kernel/pack-inl.h lacks, and its operations for one number, so that each rule is written
// once for the definition and the kernel.
#if defined(QUORRA_PACKED_LANES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_LANES
#undef QUORRA_PACKED_LANES
#else
#define QUORRA_PACKED_LANES
#endif

#include <bit>
#include <concepts>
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
using std::sqrt;
template <class To>
HWY_INLINE To convert(Number auto value) {
  return static_cast<To>(value);
}
template <class To>
HWY_INLINE To reinterpret(Number auto value) {
  return std::bit_cast<To>(value);
}
template <std::floating_point Real>
HWY_INLINE KeyOf<Real> truncate(Real small) {
  return static_cast<KeyOf<Real>>(small);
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

// Brings in zeros.
template <class Key>
HWY_INLINE Pack<Key> shift_down(Pack<Key> value, Like<Key> bits) {
  using Bits = std::make_unsigned_t<Key>;
  return reinterpret<Key>(
      Pack<Bits>(hn::Shr(reinterpret<Bits>(value).v, reinterpret<Bits>(bits).v)));
}

// For each set of lanes, how many of them come before each lane.
template <class Key>
constexpr auto kLanesBefore = [] {
  std::array<std::array<Key, 8>, 256> table{};
  for (unsigned set = 0; set < table.size(); ++set) {
    for (int lane = 0; lane < 8; ++lane) table[set][lane] = std::popcount(set & ((1 << lane) - 1));
  }
  return table;
}();

// The lanes of `where` take the next keys at `from`, which moves on. It reads a whole vector.
template <class Key>
HWY_INLINE Pack<Key> expand(Flags<Key> where, const std::byte*& from, Pack<Key> others) {
  const uint32_t set = where.bits();
  const Pack<Key> next = Pack<Key>::load(from);
  from += sizeof(Key) * std::popcount(set);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  if constexpr (kLanes < Key >> 8) {  // Highway lacks this
    return typename Pack<Key>::Vector{_mm512_mask_expand_epi32(others.v.raw, set, next.v.raw)};
  }
#endif
  const auto places = hn::SetTableIndices(kTag<Key>, kLanesBefore<Key>[set].data());
  return pick(where, Pack<Key>(hn::TableLookupLanes(next.v, places)), others);
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
