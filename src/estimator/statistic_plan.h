// A statistic, worked out for one run count, ready to be read from any number of series.
#pragma once

#include <array>

#include "estimator/accuracy.h"
#include "estimator/estimator.h"
#include "estimator/keys.h"
#include "estimator/narrow.h"

namespace quorra::estimator {

constexpr size_t kPlanes = 4;

// One statistic of one series, indexed by Plane.
template <class Real>
using Reading = std::array<Real, kPlanes>;

// Float32 fields hold narrow()ed values, so intervals grow by a key each way, except at zero.
template <class Real>
constexpr bool kNarrowed = sizeof(Real) == 4;

// Covers the rounding of a bound.
template <class Real>
constexpr Real kRoundUp = 1 + 0x1p-20;

template <class Real>
struct StatisticPlan {
  // `runs` is at least 1. `was_rounded` is as in MapQuestion.
  StatisticPlan(const Statistic& statistic, uint32_t run_count, bool was_rounded = false)
      : kind(statistic.kind), runs(run_count), rounded(kNarrowed<Real> && was_rounded) {
    if (kind == Statistic::Kind::kPercentile) {
      target = target_rank(statistic.argument, run_count);
      const double position = statistic.argument * run_count / 100;
      const auto nearest = to_key(static_cast<Real>(position));
      position_down = to_value<Real>(nearest - (to_value<Real>(nearest) > position));
      position_up = to_value<Real>(nearest + (to_value<Real>(nearest) < position));
    } else if (kind == Statistic::Kind::kExceedance) {
      constexpr double kLargest = std::numeric_limits<Real>::max();
      const double value = std::clamp(statistic.argument, -kLargest, kLargest);
      threshold = to_key<Real>(kNarrowed<Real> ? narrow(value) : value);
      surely_not_above = threshold - (kNarrowed<Real> && threshold != 0);
    } else {
      target = kind == Statistic::Kind::kMinimum ? 1 : runs;
    }
  }

  // Whether the runs that have this key may have sent values on either side of it.
  bool blurs(KeyOf<Real> key) const { return rounded && key != 0; }

  // The bound for an estimate with at least `fewest` values up to it, and `most` below it.
  Real bound(Real fewest, Real most) const {
    return std::max({position_up - fewest, most - position_down, Real(0)}) *
           (kRoundUp<Real> / runs);
  }

  // Whether a percentile is known as well as float32 allows, and its bound is wide only because
  // several runs were rounded to its float. The page and Python repeat this rule.
  bool at_resolution(Real lower, Real upper, Real rank_error) const {
    return rounded && to_key(upper) <= to_key(lower) + 2 && rank_error * runs > Real(1.001);
  }

  Statistic::Kind kind;
  Real runs;
  bool rounded;
  Real target = 0;  // the rank of the exact answer, except for exceedance
  // For a percentile: percentile / 100 * runs, rounded both ways.
  Real position_down = 0, position_up = 0;
  // For exceedance. A value that was narrowed onto the threshold may have been on either side.
  KeyOf<Real> threshold = 0;
  KeyOf<Real> surely_not_above = 0;
};

}  // namespace quorra::estimator
