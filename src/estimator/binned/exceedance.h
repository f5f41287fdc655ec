// Reads the share of runs above one threshold from histograms.
#pragma once

#include "estimator/binned/histogram.h"
#include "estimator/statistic_plan.h"

namespace quorra::estimator::binned {

template <class Real>
class Exceedance {
 public:
  // `runs` and `rounded` are as for StatisticPlan.
  Exceedance(const Scale<Real>& scale, double threshold, uint32_t runs, bool rounded)
      : runs_(runs) {
    const StatisticPlan<Real> plan({Statistic::Kind::kExceedance, threshold}, runs, rounded);
    const KeyOf<Real> key = plan.threshold;
    place_ = scale.place_of(key);
    const Bin<Real> bin = scale.bin(place_);
    const bool doubts = scale.is_exact(key) || key == scale.greatest()
                            ? to_value<Real>(key) > threshold
                            : kNarrowed<Real> && plan.doubts(threshold);
    const auto to_last = [&](KeyOf<Real> from) {
      return double{to_value<Real>(bin.last)} - to_value<Real>(from);
    };
    least_above_ = key < bin.first;
    likely_above_ = key < bin.first ? 1 : key >= bin.last ? 0 : to_last(key) / to_last(bin.first);
    most_above_ = key < bin.last || (key == bin.last && doubts);
  }

  Reading<Real> read(const Histogram& histogram) const {
    const uint32_t up_to = histogram.up_to(place_), within = up_to - histogram.up_to(place_ - 1);
    const auto share = [&](double of_bin) {
      return static_cast<Real>((runs_ - up_to + of_bin * within) / runs_);
    };
    const Real estimate = share(likely_above_);
    const Real lower = share(least_above_), upper = share(most_above_);
    return {estimate, lower, upper, std::max(estimate - lower, upper - estimate) * kRoundUp<Real>};
  }

 private:
  uint32_t runs_;
  // The threshold's bin, and the share of its runs that are above the threshold.
  Code place_;
  double least_above_, likely_above_, most_above_;
};

}  // namespace quorra::estimator::binned
