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

// The bound of a percentile that is exact among the rounded values, where several runs were rounded
// to it. It is as good as 0, but tells the reports, the page and Python that float64 would say
// more.
template <class Real>
constexpr Real kAtResolution = std::numeric_limits<float>::min();

// For a key that is the exact answer, and may be `shared` by several runs. Its interval is one
// point, unless float32 has `rounded` the values.
template <class Real>
Reading<Real> exact_reading(KeyOf<Real> key, bool shared, bool rounded) {
  const KeyOf<Real> slack = rounded && key != 0;
  return {to_value<Real>(key), to_value<Real>(key - slack), to_value<Real>(key + slack),
          slack && shared ? kAtResolution<Real> : 0};
}

template <class Real>
KeyOf<Real> threshold_key(double threshold) {
  constexpr double kLargest = std::numeric_limits<Real>::max();
  // No value has these keys, nor was narrowed onto them.
  if (threshold < -kLargest) return -kLargestKey<Real> - 1;
  if (threshold > kLargest) return kLargestKey<Real> + 1;
  return to_key<Real>(kNarrowed<Real> ? narrow(threshold) : threshold);
}

template <class Real>
struct StatisticPlan {
  // `runs` is at least 1. `was_rounded` is as in MapQuestion.
  StatisticPlan(const Statistic& statistic, uint32_t run_count, bool was_rounded = false)
      : kind(statistic.kind), runs(run_count), rounded(kNarrowed<Real> && was_rounded) {
    switch (kind) {
      case Statistic::Kind::kPercentile:
        target = target_rank(statistic.argument, run_count);
        break;
      case Statistic::Kind::kMinimum:
        target = 1;
        break;
      case Statistic::Kind::kMaximum:
        target = runs;
        break;
      case Statistic::Kind::kExceedance:
        threshold = threshold_key<Real>(statistic.argument);
        surely_not_above = threshold - (kNarrowed<Real> && threshold != 0);
        break;
      default:
        check_failed("the percentiles' estimator gives this kind", __FILE__, __LINE__);
    }
  }

  // The bound for an `estimate` with at least `fewest` values up to it, and at most `most` below
  // it. It is in places from the target, among the values as the field holds them, after any
  // rounding. Up to `equal` values may equal it, if the counts say so much.
  Real bound(KeyOf<Real> estimate, Real fewest, Real most, Real equal = 0) const {
    const bool shared = rounded && estimate != 0 && std::max(equal, fewest - most) > 1;
    const Real ranks = std::max(target - fewest, most + 1 - target);
    return std::max(shared ? kAtResolution<Real> : 0, ranks * (kRoundUp<Real> / runs));
  }

  // For exceedance: whether a value that is on the key of this threshold may be above it.
  bool doubts(double argument) const { return rounded || to_value<Real>(threshold) > argument; }

  Statistic::Kind kind;
  Real runs;
  bool rounded;
  Real target = 0;  // the rank of the exact answer, except for exceedance
  // For exceedance. A value that was narrowed onto the threshold may have been on either side.
  KeyOf<Real> threshold = 0;
  KeyOf<Real> surely_not_above = 0;
};

}  // namespace quorra::estimator
