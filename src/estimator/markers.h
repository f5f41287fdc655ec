// One series' markers, unpacked, and what can be read from them.
#pragma once

#include <array>
#include <span>

#include "estimator/curve.h"
#include "estimator/statistic_plan.h"

namespace quorra::estimator {

template <class Real>
Reading<Real> interval_reading(KeyOf<Real> estimate, KeyOf<Real> lower, KeyOf<Real> upper,
                               Real bound) {
  return {to_value<Real>(estimate), to_value<Real>(lower - (kNarrowed<Real> && lower != 0)),
          to_value<Real>(upper + (kNarrowed<Real> && upper != 0)), bound};
}

template <class Real>
Reading<Real> exact_reading(KeyOf<Real> key) {
  return interval_reading<Real>(key, key, key, 0);
}

// From the guessed, fewest and most values that do not exceed the threshold.
template <class Real>
Reading<Real> exceedance_reading(Real guess, Real fewest, Real most, Real runs) {
  const auto share_above = [runs](Real count, int outwards) {
    const Real share = (runs - count) / runs;
    // NOLINTNEXTLINE(misc-redundant-expression): it takes Real for an integer
    return share > 0 && share < 1 ? to_value<Real>(to_key(share) + outwards) : share;
  };
  const Real lower = share_above(most, -1), upper = share_above(fewest, 1);
  const Real estimate = std::clamp(share_above(guess, 0), lower, upper);
  return {estimate, lower, upper, std::max(estimate - lower, upper - estimate) * kRoundUp<Real>};
}

// While a series still holds all of its values.
template <class Real>
Reading<Real> read_sorted(std::span<const KeyOf<Real>> sorted, const StatisticPlan<Real>& plan) {
  const auto up_to = [&](auto key) -> Real {
    return std::ranges::upper_bound(sorted, key) - sorted.begin();
  };
  const auto key = sorted[std::max<size_t>(plan.target, 1) - 1];
  switch (plan.kind) {
    case Statistic::Kind::kPercentile:
      return interval_reading<Real>(key, key, key, plan.bound(key, up_to(key), up_to(key - 1)));
    case Statistic::Kind::kMinimum:
    case Statistic::Kind::kMaximum:
      return exact_reading<Real>(key);
    case Statistic::Kind::kExceedance: {
      const Real most = up_to(plan.threshold);
      return exceedance_reading(most, up_to(plan.surely_not_above), most, plan.runs);
    }
    default:
      __builtin_unreachable();
  }
}

// Keys, ranks and bounds all ascend. The first marker is just below the minimum, with rank 0, and
// the last is the maximum. Gap j lies between markers j - 1 and j.
template <class Real>
class MarkerList {
 public:
  using Key = KeyOf<Real>;

  explicit MarkerList(std::span<const Marker<Real>> markers) : markers_(markers) {}

  Window<Real> window(int gap) const {
    const auto at = [&](int i) { return markers_[std::clamp<int>(i, 0, markers_.size() - 1)]; };
    return {at(gap - 2), at(gap - 1), at(gap), at(gap + 1)};
  }

  // The estimate of the `rank`-th smallest value.
  Key key_at(Real rank) const { return key_at(window_of(rank), rank); }

  // If it `snaps`, a percentile gives up a little accuracy where that avoids a very loose bound.
  Reading<Real> read(const StatisticPlan<Real>& plan, bool snaps) const {
    switch (plan.kind) {
      case Statistic::Kind::kPercentile:
        return percentile(plan, snaps);
      case Statistic::Kind::kMinimum:
        return exact_reading<Real>(markers_.front().key + 1);
      case Statistic::Kind::kMaximum:
        return exact_reading<Real>(markers_.back().key);
      case Statistic::Kind::kExceedance:
        return exceedance(plan);
      default:
        __builtin_unreachable();
    }
  }

 private:
  Window<Real> window_of(Real rank) const {
    return window(std::ranges::count_if(markers_, [&](const auto& m) { return m.rank < rank; }));
  }

  static Key key_at(const Window<Real>& gap, Real rank) {
    return is_open(gap.a, gap.b) && rank < gap.b.rank ? Curve<Real>(gap).key_at(rank) : gap.b.key;
  }

  // An estimate, and the markers that bound its rank.
  struct Placed {
    Key estimate;
    Marker<Real> a, b;
  };

  // On a marker with little slack, that slack is all that counts against the bound. Each condition
  // holds for a run of ranks that ends at the marker, so percentiles still never cross.
  Placed snapped(const Window<Real>& gap, const StatisticPlan<Real>& plan) const {
    const Real target = plan.target, loose = Real(tuning::kLooseBound) * plan.runs;
    const Real near = Real(tuning::kSnapShare) * plan.runs;
    size_t below = 0, above = markers_.size() - 1;
    for (size_t i = 1; i + 1 < markers_.size(); ++i) {
      if (markers_[i].high - markers_[i].low > Real(tuning::kTightSlack) * plan.runs) continue;
      markers_[i].rank < target ? below = i : above = std::min(above, i);
    }
    const Marker<Real>&a = markers_[below], &b = markers_[above];
    const Real from_a = target - a.rank, to_b = b.rank - target;
    if (from_a < to_b && from_a <= near && markers_[below + 1].high - target > loose) {
      return {a.key + 1, a, markers_[below + 1]};
    }
    if (from_a >= to_b && to_b <= near && target - markers_[above - 1].low > loose) {
      return {b.key, markers_[above - 1], b};
    }
    return {key_at(gap, target), gap.a, gap.b};
  }

  Reading<Real> percentile(const StatisticPlan<Real>& plan, bool snaps) const {
    const Real target = plan.target;
    Key lower = markers_.front().key + 1, upper = markers_.back().key;
    for (const Marker<Real>& marker : markers_) {
      if (marker.high < target) lower = marker.key + 1;
      if (marker.low >= target) upper = std::min(upper, marker.key);
    }
    const Window<Real> gap = window_of(target);
    auto [estimate, a, b] = snaps ? snapped(gap, plan) : Placed{key_at(gap, target), gap.a, gap.b};
    estimate = std::clamp(estimate, lower, upper);

    const Real bound = plan.bound(estimate, estimate >= b.key ? b.low : a.low,
                                  estimate <= a.key + 1 ? a.high : b.high, b.high - a.low);
    return interval_reading<Real>(estimate, lower, upper, bound);
  }

  Reading<Real> exceedance(const StatisticPlan<Real>& plan) const {
    const Key threshold = plan.threshold;
    const Window<Real> gap =
        window(std::ranges::count_if(markers_, [&](const auto& m) { return m.key < threshold; }));
    const bool inside = gap.a.key < threshold && threshold < gap.b.key;
    const Real guess = inside ? Curve<Real>(gap).rank_at(threshold) : gap.b.rank;
    const Real fewest = gap.b.key <= plan.surely_not_above ? gap.b.low : gap.a.low;
    return exceedance_reading(guess, fewest, gap.b.high, plan.runs);
  }

  std::span<const Marker<Real>> markers_;
};

}  // namespace quorra::estimator
