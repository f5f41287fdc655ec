// markers.h for a vector of series.
#if defined(QUORRA_KERNEL_READ) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_READ
#undef QUORRA_KERNEL_READ
#else
#define QUORRA_KERNEL_READ
#endif

#include "estimator/kernel/unpacked-inl.h"
#include "estimator/sketch.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// Writes the readings of one vector, whose first cell in its tile is `lane`.
template <class Real, int kMarkers>
class VectorReader {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;
  using Bools = Keys::Bools;
  using List = Unpacked<Real, kMarkers>;
  using enum Statistic::Kind;
  static constexpr int kTop = kMarkers + 1;

  static void read(const Words<Real>& words, SeriesVector<Real, kMarkers>& series, uint32_t runs,
                   std::span<const StatisticPlan<Real>> plans, TileReading<Real>* out,
                   size_t lane) {
    if (runs <= series.kWords) {
      for (const StatisticPlan<Real>& plan : plans)
        read_sorted(series.state, plan).store(*out++, lane);
      return;
    }
    List list(words, series, runs);
    list.learn(words, series, runs);
    for (int i = kMarkers; i > 0; --i) {
      Marker<Real>& marker = list.markers[i];
      marker.high = min(marker.high, list.markers[i + 1].high);
      marker.rank = min(marker.rank, marker.high);
    }
    for (const StatisticPlan<Real>& plan : plans)
      read_markers(list, series, plan).store(*out++, lane);
  }

 private:
  struct Planes {
    Reals planes[kPlanes];
    HWY_INLINE void store(TileReading<Real>& out, size_t lane) const {
      for (size_t i = 0; i < kPlanes; ++i) planes[i].store(&out[i][lane]);
    }
  };

  static HWY_INLINE Planes interval(Keys estimate, Keys lower, Keys upper, Reals bound) {
    if constexpr (kNarrowed<Real>)
      lower = minus(lower, lower != 0), upper = plus(upper, upper != 0);
    return {to_value<Real>(estimate), to_value<Real>(lower), to_value<Real>(upper), bound};
  }

  static HWY_INLINE Reals share_above(Reals count, Real runs, int outwards) {
    const Reals share = (Reals(runs) - count) / runs;
    return pick((share > 0) & (share < 1), to_value<Real>(to_key(share) + outwards), share);
  }

  static HWY_INLINE Planes shares(Reals guess, Reals fewest, Reals most, Real runs) {
    const Reals lower = share_above(most, runs, -1), upper = share_above(fewest, runs, 1);
    const Reals estimate = clamp(share_above(guess, runs, 0), lower, upper);
    return {estimate, lower, upper, max(estimate - lower, upper - estimate) * kRoundUp<Real>};
  }

  static HWY_INLINE Planes exact(Keys key) { return interval(key, key, key, 0); }

  static HWY_INLINE Reals bound(const StatisticPlan<Real>& plan, Keys estimate, Reals fewest,
                                Reals most, Reals equal = 0) {
    const Reals ranks = max(Reals(plan.target) - fewest, most + 1 - plan.target);
    const Reals least = plan.rounded ? kAtResolution<Real> : 0;
    return max(pick((estimate != 0) & (max(equal, fewest - most) > 1), least, Reals(0)),
               ranks * (kRoundUp<Real> / plan.runs));
  }

  static HWY_INLINE Planes read_sorted(const Keys* sorted, const StatisticPlan<Real>& plan) {
    const auto up_to = [&](Keys limit) HWY_ATTR {
      Keys count = 0;
      for (const Keys& key : std::span(sorted, plan.runs)) count = plus(count, key <= limit);
      return convert<Real>(count);
    };
    const Keys key = sorted[std::max<size_t>(plan.target, 1) - 1];
    switch (plan.kind) {
      case kPercentile:
        return interval(key, key, key, bound(plan, key, up_to(key), up_to(key - 1)));
      case kMinimum:
      case kMaximum:
        return exact(key);
      case kExceedance: {
        const Reals most = up_to(plan.threshold);
        return shares(most, up_to(plan.surely_not_above), most, plan.runs);
      }
      default:
        __builtin_unreachable();
    }
  }

  static HWY_INLINE Planes read_markers(const List& list, SeriesVector<Real, kMarkers>& series,
                                        const StatisticPlan<Real>& plan) {
    switch (plan.kind) {
      case kPercentile:
        return percentile(list, plan);
      case kMinimum:
        return exact(series.min());
      case kMaximum:
        return exact(series.max());
      case kExceedance:
        return exceedance(list, plan);
      default:
        __builtin_unreachable();
    }
  }

  static HWY_NOINLINE void snap(const List& list, const StatisticPlan<Real>& plan, Keys& estimate,
                                Marker<Real>& a, Marker<Real>& b) {
    const Reals target = plan.target;
    Keys below = 0, above = kTop;
    for (int i = 1; i < kTop; ++i) {
      const Marker<Real>& marker = list.markers[i];
      const Bools tight = marker.high - marker.low <= Real(tuning::kTightSlack) * plan.runs;
      below = pick(tight & (marker.rank < target), Keys(i), below);
      above = pick(tight & (marker.rank >= target), min(above, i), above);
    }
    const Window<Real> lower = list.window(below + 1), upper = list.window(above);
    const Real loose = Real(tuning::kLooseBound) * plan.runs;
    const Real near = Real(tuning::kSnapShare) * plan.runs;
    const Reals from_a = target - lower.a.rank, to_b = upper.b.rank - target;
    const Bools down = (from_a < to_b) & (from_a <= near) & (lower.b.high - target > loose);
    const Bools up = (from_a >= to_b) & (to_b <= near) & (target - upper.a.low > loose);
    estimate = pick(down, lower.a.key + 1, pick(up, upper.b.key, estimate));
    a = pick(down, lower.a, pick(up, upper.a, a));
    b = pick(down, lower.b, pick(up, upper.b, b));
  }

  static HWY_INLINE Planes percentile(const List& list, const StatisticPlan<Real>& plan) {
    const Reals target = plan.target;
    Keys index = 0, below_lower = list.markers[0].key, upper = list.markers[kTop].key;
    for (const Marker<Real>& marker : list.markers) {
      index = plus(index, marker.rank < target);
      below_lower = pick(marker.high < target, marker.key, below_lower);
      upper = pick(marker.low < target, upper, min(upper, marker.key));
    }
    const Window<Real> gap = list.window(index);
    Marker<Real> a = gap.a, b = gap.b;
    const Bools stepping = is_open(a, b) & (target < b.rank);
    Keys estimate = stepping.any() ? pick(stepping, Curve<Real>(gap).key_at(target), b.key) : b.key;
    // Bounds ascend, so nothing snaps unless the gap itself is loose.
    const Real loose = Real(tuning::kLooseBound) * plan.runs;
    if (((b.high - target > loose) | (target - a.low > loose)).any())
      snap(list, plan, estimate, a, b);
    estimate = clamp(estimate, below_lower + 1, upper);

    return interval(estimate, below_lower + 1, upper,
                    bound(plan, estimate, pick(estimate < b.key, a.low, b.low),
                          pick(estimate > a.key + 1, b.high, a.high), b.high - a.low));
  }

  static HWY_INLINE Planes exceedance(const List& list, const StatisticPlan<Real>& plan) {
    const Keys threshold = plan.threshold;
    Keys index = 0;
    for (const Marker<Real>& marker : list.markers) index = plus(index, marker.key < threshold);
    Window<Real> gap = list.window(clamp(index, 1, kTop));
    gap.a = pick(index > kTop, gap.b, gap.a), gap.b = pick(index == 0, gap.a, gap.b);
    const Bools inside = (gap.a.key < threshold) & (threshold < gap.b.key);
    return shares(pick(inside, Curve<Real>(gap).rank_at(threshold), gap.b.rank),
                  pick(gap.b.key > plan.surely_not_above, gap.a.low, gap.b.low), gap.b.high,
                  plan.runs);
  }
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
