// Where a gap is split. `I` is a key, or a Pack of them.
#if defined(QUORRA_PACKED_STEP) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_PACKED_STEP
#undef QUORRA_PACKED_STEP
#else
#define QUORRA_PACKED_STEP
#endif

#include "estimator/packed/rules-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::packed::HWY_NAMESPACE {

// The Robbins-Monro step from `a` to the middle of its gap, and from there to the roundest key
// nearby, which is strictly inside. At an end of the list, `before` is a or `after` is b.
template <class Real, class I>
HWY_INLINE I step_into(const Bounds<I>& before, const Bounds<I>& a, const Bounds<I>& b,
                       const Bounds<I>& after) {
  using Own = Rules<Real, I>;
  using F = typename Own::F;
  const F left = Own::mass(before, a) + 1, own = Own::mass(a, b) + 1,
          right = Own::mass(b, after) + 1;
  // Given the three gaps' lengths on some axis, it sets `way` where the density is smooth.
  F way = 0.5;
  const auto fit = [&](F first, F middle, F last) HWY_ATTR {
    const F lower = left * (middle / first) / own, upper = right * (middle / last) / own;
    const typename Own::Flag is_smooth =
        (lower < upper * tuning::kSmoothTrend) & (upper < lower * tuning::kSmoothTrend) &
        (lower * upper < tuning::kSmoothBend) & (lower * upper * tuning::kSmoothBend > 1);
    const F tilt =
        sqrt((own * upper + right) * (own + left) / ((own * lower + left) * (own + right)));
    way = pick(is_smooth, tilt / (tilt + 1), way);
    return is_smooth;
  };
  // Keys make a logarithmic axis, which serves if the values' own is not smooth. Both are halved,
  // so that no length overflows.
  const auto keys = [](const Bounds<I>& from, const Bounds<I>& to)
                        HWY_ATTR { return Own::real(Own::half_way(from.key, to.key)); };
  const auto place = [](const Bounds<I>& x) HWY_ATTR { return to_value<Real>(x.key) * 0.5f; };
  const auto on_keys = fit(keys(before, a), keys(a, b), keys(b, after));
  const auto on_values =
      fit(place(a) - place(before), place(b) - place(a), place(after) - place(b));

  const auto at = [&](F share) HWY_ATTR {
    const I half = convert<KeyOf<Real>>(keys(a, b) * share);
    return pick(on_keys & negated(on_values), a.key + half + half,
                to_key((place(a) + (place(b) - place(a)) * share) * 2));
  };
  const F reach = min(way, F(1) - way) * tuning::kStepRounding;
  const I low = min(max(at(way - reach), a.key), b.key - 2);
  return Own::roundest(low, min(max(at(way + reach), low + 1), b.key - 1));
}

}  // namespace quorra::estimator::packed::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
