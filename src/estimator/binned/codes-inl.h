// Gives a solver's values their codes. This is the inverse of Scale::bin().
#if defined(QUORRA_BINNED_CODES_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_BINNED_CODES_INL_H_
#undef QUORRA_BINNED_CODES_INL_H_
#else
#define QUORRA_BINNED_CODES_INL_H_
#endif

#include <hwy/highway.h>

#include "estimator/binned/scale.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::binned::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Values are compared by their bits, and only those of a moderate size take part in arithmetic. So
// a solver may flush subnormal numbers to zero, or trap on overflow.
template <class Real>
class Coder {
 public:
  using Key = KeyOf<Real>;
  static constexpr hn::CappedTag<Real, 16> kReals{};
  static constexpr hn::CappedTag<Key, 16> kKeys{};
  using Keys = hn::Vec<decltype(kKeys)>;

  explicit Coder(const Scale<Real>& scale)
      : all_(scale.stretches()),
        splits_(scale.splits()),
        splits_below_zero_(scale.splits_below_zero()),
        dry_(std::bit_cast<Key>(to_value<Real>(scale.dry()))),
        telling_bits_(scale.dry() == 0 ? kAllButSign : -1),
        per_unit_(all_.bins / all_.units),
        tiny_(to_key<Real>(all_.edge(1) / 4)) {}

  HWY_INLINE Keys bits_at(const Real* values) const {
    return hn::BitCast(kKeys, hn::LoadU(kReals, values));
  }

  // It is 0 for a dry value.
  HWY_INLINE Keys wetness(Keys bits) const {
    return hn::And(hn::Xor(bits, all(dry_)), all(telling_bits_));
  }

  HWY_INLINE Keys codes(Keys bits) const {
    const Keys size = hn::And(bits, all(kAllButSign));
    // A positive value that is on an edge belongs to the inner bin, and a negative one to the
    // outer.
    const auto positive = hn::Gt(bits, all(0));
    const Keys inside = hn::IfThenElse(positive, size - all(1), size);
    Keys bin = decimal_bin(inside);
    if (const auto is_far = hn::Gt(inside, all(all_.decimal_end - 1)); !hn::AllFalse(kKeys, is_far))
      bin = hn::IfThenElse(is_far, far_bin(inside), bin);
    Keys code = hn::IfThenZeroElse(size == all(0), hn::IfThenElse(positive, bin, hn::Neg(bin)));
    if (splits_.empty()) return code;  // so the dry value is 0

    const Keys key = hn::IfThenElse(positive, size, hn::Neg(size));
    for (const Key split : splits_) code = hn::IfThenElse(key > all(split), code + all(1), code);
    return hn::IfThenZeroElse(wetness(bits) == all(0), code - all(splits_below_zero_));
  }

 private:
  static constexpr Key kAllButSign = std::numeric_limits<Key>::max();

  static HWY_INLINE Keys all(Key key) { return hn::Set(kKeys, key); }

  HWY_INLINE Keys decimal_bin(Keys inside) const {
    // A sum with this is a whole number, which is in its low bits.
    const auto rounder = hn::Set(kReals, 1 / std::numeric_limits<Real>::epsilon());
    const auto x = hn::BitCast(kReals, hn::Min(hn::Max(inside, all(tiny_)), all(all_.decimal_end)));
    const auto sum = x * hn::Set(kReals, per_unit_) + rounder;
    const auto edge = (sum - rounder) * hn::Set(kReals, all_.units) / hn::Set(kReals, all_.bins);
    const Keys nearest = hn::BitCast(kKeys, sum) - hn::BitCast(kKeys, rounder);
    return hn::IfThenElse(inside < hn::BitCast(kKeys, edge), nearest, nearest + all(1));
  }

  HWY_INLINE Keys far_bin(Keys inside) const {
    const Keys beyond = hn::Max(inside - all(all_.binary_end), all(0));
    const Keys floating = hn::ShiftRightSame(beyond, all_.shift) + all(all_.last_binary + 1);
    if (all_.binary_end == all_.decimal_end) return floating;
    const Keys start = all(all_.decimal_end), end = all(all_.binary_end);
    const auto past =
        hn::BitCast(kReals, hn::Min(hn::Max(inside, start), end)) - hn::BitCast(kReals, start);
    const Keys binary = hn::ConvertTo(kKeys, past * hn::Set(kReals, 1 / all_.binary_width));
    return hn::IfThenElse(inside < end, binary + all(all_.last_decimal + 1), floating);
  }

  Stretches<Real> all_;
  std::span<const Key> splits_;
  Key splits_below_zero_, dry_, telling_bits_;
  Real per_unit_;
  Key tiny_;
};

}  // namespace quorra::estimator::binned::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
