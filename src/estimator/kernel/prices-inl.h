// What each gap of a vector costs, and so which to split and which marker to drop (see
// marker_editor.h).
#if defined(QUORRA_KERNEL_PRICES) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_PRICES
#undef QUORRA_KERNEL_PRICES
#else
#define QUORRA_KERNEL_PRICES
#endif

#include "estimator/kernel/unpacked-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// A marker, with what the costs of the gaps beside it need.
template <class Real>
struct PricedMarker {
  Marker<Real> marker;
  Pack<Real> demand, half_value;
};

template <class Real, int kMarkers>
class Prices {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;
  using Bools = Keys::Bools;
  using Moment = Rules<Real>::Moment;
  static constexpr int kTop = kMarkers + 1;

  // A gap, and the markers that a newcomer there would concern.
  struct Neighbourhood {
    Keys gap;
    PricedMarker<Real> before, a, b, after;
    HWY_INLINE Window<Real> window() const {
      return {before.marker, a.marker, b.marker, after.marker};
    }
  };

  // The marker that is missed least so far. Of equals, the first stays the choice.
  struct Victim {
    Keys index;
    Reals loss;
    HWY_INLINE void consider(Keys other, Reals other_loss) {
      index = pick(other_loss < loss, other, index);
      loss = min(loss, other_loss);
    }
  };

  HWY_INLINE Prices(const Moment& now, const Unpacked<Real, kMarkers>& list)
      : now_(now), markers_(list.markers) {
    demands_[0] = now.demand(0), demands_[kTop] = now.demand(now.runs);
    Keys bins[kMarkers];
    for (int i = 1; i < kTop; ++i) bins[i - 1] = bin(markers_[i].rank);
    look_up(now.demand_table, now.last_bin, bins, &demands_[1]);
    value_range_ = half_value(markers_[kTop].key) - half_value(markers_[0].key);
    key_range_ = (markers_[kTop].key >> 1) - (markers_[0].key >> 1);

    PricedMarker<Real> a = priced(0), x = priced(1);
    Reals left = cost(a, x), most = max(gain(a, x, left), 0);
    Keys costliest = pick(most > 0, Keys(1), 0);
#pragma GCC unroll 3
    for (int i = 1; i < kTop; ++i) {
      const PricedMarker<Real> b = priced(i + 1);
      const Reals right = cost(x, b);
      costliest = pick(gain(x, b, right) > most, Keys(i + 1), costliest);
      most = max(most, gain(x, b, right));
      losses_[i] = loss_of(a, x, cost(a, b) - left - right);
      a = x, x = b, left = right;
    }
    costliest_gap_ = costliest;
  }

  // 0 if no gap is worth splitting.
  HWY_INLINE Keys costliest_gap() const { return costliest_gap_; }

  HWY_INLINE Neighbourhood neighbourhood(Keys gap, const Window<Real>& window) const {
    const auto demands =
        around<4, kMarkers, Real>(gap, [&](int i) HWY_ATTR { return demands_[i]; });
    return {gap,
            {window.before, demands[0], half_value(window.before.key)},
            {window.a, demands[1], half_value(window.a.key)},
            {window.b, demands[2], half_value(window.b.key)},
            {window.after, demands[3], half_value(window.after.key)}};
  }

  HWY_INLINE Bools spans(const PricedMarker<Real>& a, const PricedMarker<Real>& b,
                         int halvings) const {
    return spanning(a, b, halvings) < 0;
  }

  HWY_INLINE Reals best_rank(const PricedMarker<Real>& a, const PricedMarker<Real>& b) const {
    const Reals from = a.marker.rank, to = b.marker.rank;
    Reals ranks[7], middles[7];
    Keys bins[7];
#pragma GCC unroll 7
    for (int i = 0; i < 7; ++i) bins[i] = bin(ranks[i] = from + (to - from) * (Real(i + 1) / 8));
    look_up(now_.demand_table, now_.last_bin, bins, middles);
    Reals best = 0, least = std::numeric_limits<Real>::max();
#pragma GCC unroll 8
    for (int i = 0; i < 7; ++i) {
      const Reals total =
          (middles[i] - a.demand) * (ranks[i] - from) + (b.demand - middles[i]) * (to - ranks[i]);
      best = pick(total < least, ranks[i], best);
      least = min(total, least);
    }
    return best;
  }

  // The least useful of the markers that a newcomer at `gap` would not be next to.
  HWY_INLINE Victim victim_away_from(Keys gap) const {
    Victim victim{0, kNever};
#pragma GCC unroll 31
    for (int i = 1; i < kTop; ++i) {
      victim.consider(i,
                      pick(gap == i, Reals(kNever), pick(gap == i + 1, Reals(kNever), losses_[i])));
    }
    return victim;
  }

  // Among the markers as they would be numbered with the newcomer inserted.
  HWY_INLINE Keys least_useful(const Victim& away, const Neighbourhood& neighbourhood,
                               const Marker<Real>& newcomer, Bools by_observing) const {
    const auto& [gap, before, a, b, after] = neighbourhood;
    const PricedMarker<Real> x{newcomer, demand(newcomer.rank), half_value(newcomer.key)};
    const Reals left = cost(a, x), right = cost(x, b);
    const Reals a_loss =
        pick(by_observing, Reals(kNever), cost(before, x) - cost(before, a) - left);
    const Reals b_loss = pick(by_observing, Reals(kNever), cost(x, after) - right - cost(b, after));
    const Bools lower = away.index < gap;
    Victim victim{away.index, pick(lower, away.loss, kNever)};
    victim.consider(gap - 1, pick(gap > 1, loss_of(before, a, a_loss), kNever));
    victim.consider(gap, loss_of(a, x, cost(a, b) - left - right));
    victim.consider(gap + 1, pick(gap < kTop, loss_of(x, b, b_loss), kNever));
    victim.consider(away.index + 1, pick(lower, Reals(kNever), away.loss));
    return victim.index;
  }

 private:
  static constexpr Real kNever = std::numeric_limits<Real>::max();

  static HWY_INLINE Reals half_value(Keys key) { return to_value<Real>(key) * 0.5; }

  HWY_INLINE Keys bin(Reals rank) const { return truncate(rank * now_.demand_scale + 0.5); }

  HWY_INLINE Reals demand(Reals rank) const {
    return hn::GatherIndex(kTag<Real>, now_.demand_table, bin(rank).v);
  }

  // spans(), as all ones.
  HWY_INLINE Keys spanning(const PricedMarker<Real>& a, const PricedMarker<Real>& b,
                           int halvings) const {
    const Reals by_value = value_range_ * (1.0 / (1 << halvings)) - (b.half_value - a.half_value);
    const Keys by_key = (key_range_ >> halvings) + (a.marker.key >> 1) - (b.marker.key >> 1);
    return sign_of(reinterpret<Key>(by_value) & by_key);
  }

  HWY_INLINE PricedMarker<Real> priced(int i) const {
    const Marker<Real>& marker = markers_[i];
    return {{marker.key.v, marker.low.v, marker.rank.v, marker.high.v},
            demands_[i].v,
            half_value(marker.key)};
  }

  HWY_INLINE Reals cost(const PricedMarker<Real>& from, const PricedMarker<Real>& to) const {
    const Marker<Real>&a = from.marker, &b = to.marker;
    const Reals mass = b.rank - a.rank, width = b.high - a.low, share = width * now_.per_run;
    const Reals harm =
        mass + (width - mass) * tuning::kSlackCost + share * share * tuning::kWidthCost * width;
    Reals cost = (to.demand - from.demand) * harm;
    cost = pick(min(a.rank, Reals(now_.runs) - b.rank) == 0, cost * tuning::kOuterGapCost, cost);
    cost = cost + only(spanning(from, to, 1), Reals(Real(tuning::kVoidCost) * now_.runs));
    return pick(is_open(a, b), cost, 0);
  }

  // Of splitting a gap: its cost, unless it holds too little.
  HWY_INLINE Reals gain(const PricedMarker<Real>& a, const PricedMarker<Real>& b,
                        Reals cost) const {
    return only(~sign_of(b.marker.rank - a.marker.rank - 2) | spanning(a, b, 1), cost);
  }

  // Of dropping x, which follows a, given what that adds to the costs.
  HWY_INLINE Reals loss_of(const PricedMarker<Real>& a, const PricedMarker<Real>& x,
                           Reals added) const {
    const Keys key = x.marker.key, min = markers_[0].key + 1, max = markers_[kTop].key;
    const Reals loss = pick(key == min, Reals(kNever), pick(key == max - 1, Reals(kNever), added));
    return pick(key == a.marker.key, Reals(-kNever), pick(key == max, Reals(-kNever), loss));
  }

  const Moment now_;
  const Marker<Real>* markers_;
  Reals demands_[kTop + 1], losses_[kTop];
  Reals value_range_;
  Keys key_range_, costliest_gap_;
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
