// Counts in the narrowest lanes that hold them. Unlike a Pack, a vector may span two rows.
#if defined(QUORRA_PACKED_TALLY) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_TALLY
#undef QUORRA_PACKED_TALLY
#else
#define QUORRA_PACKED_TALLY
#endif

#include "estimator/packed/lanes-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

constexpr size_t kPairCells = size_t{2} * kTileCells;

template <class Count>
struct Tally {
  static constexpr hn::CappedTag<Count, kPairCells> kOwnTag{};
  static constexpr size_t kSize = hn::MaxLanes(kOwnTag);
  using Vector = hn::Vec<hn::CappedTag<Count, kPairCells>>;
  Vector v;

  Tally() = default;
  HWY_INLINE Tally(Vector vector) : v(vector) {}
  HWY_INLINE Tally(Count count) : v(hn::Set(kOwnTag, count)) {}

  // These four bytes, over and over.
  static HWY_INLINE Tally repeat(uint32_t bytes) {
    constexpr hn::Repartition<uint32_t, hn::CappedTag<Count, kPairCells>> kWords;
    return hn::BitCast(kOwnTag, hn::Set(kWords, bytes));
  }
  static HWY_INLINE Tally load(const void* from) {
    return hn::LoadU(kOwnTag, static_cast<const Count*>(from));
  }
  static HWY_INLINE Tally load_bytes(const uint8_t* from) {
    return hn::PromoteTo(kOwnTag, hn::LoadU(hn::CappedTag<uint8_t, kSize>(), from));
  }
  HWY_INLINE void store(void* to) const { hn::StoreU(v, kOwnTag, static_cast<Count*>(to)); }

  HWY_INLINE Tally operator+(Tally other) const { return hn::Add(v, other.v); }
  HWY_INLINE Tally operator-(Tally other) const { return hn::Sub(v, other.v); }
  HWY_INLINE Tally operator*(Tally other) const { return hn::Mul(v, other.v); }
  HWY_INLINE Tally operator&(Tally other) const { return hn::And(v, other.v); }
  HWY_INLINE Tally operator|(Tally other) const { return hn::Or(v, other.v); }
  HWY_INLINE Tally operator<<(int bits) const { return hn::ShiftLeftSame(v, bits); }
  HWY_INLINE Tally operator>>(int bits) const { return hn::ShiftRightSame(v, bits); }
};

template <class Count>
HWY_INLINE Tally<Count> min(Tally<Count> a, Tally<Count> b) {
  return hn::Min(a.v, b.v);
}
template <class Count>
HWY_INLINE Tally<Count> max(Tally<Count> a, Tally<Count> b) {
  return hn::Max(a.v, b.v);
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
