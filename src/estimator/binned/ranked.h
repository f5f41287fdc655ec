// Reads a percentile, an extreme or an exceedance from histograms.
#pragma once

#include "estimator/binned/histogram.h"
#include "estimator/statistic_plan.h"

namespace quorra::estimator::binned {

// One such statistic, for one run count.
template <class Real>
class RankedStatistic {
 public:
  // The scale must outlive this. The rest is as for StatisticPlan.
  RankedStatistic(const Scale<Real>& scale, const Statistic& statistic, uint32_t runs, bool rounded)
      : scale_(scale), plan_(statistic, runs, rounded), runs_(runs) {
    if (statistic.kind == Statistic::Kind::kExceedance) {
      plan_exceedance(statistic.argument);
    } else {
      rank_ = statistic.kind == Statistic::Kind::kPercentile ? target_rank(statistic.argument, runs)
              : statistic.kind == Statistic::Kind::kMaximum  ? runs
                                                             : 1;
    }
  }

  Reading<Real> read(const Histogram& histogram) const {
    return rank_ > 0 ? in_bin(histogram.at(rank_)) : exceedance(histogram);
  }

 private:
  using Key = KeyOf<Real>;

  Reading<Real> in_bin(Found found) const {
    const Bin<Real> bin = scale_.bin(found.code);
    if (bin.first == bin.last) {
      const bool rounded = plan_.rounded && found.code != kDry && !scale_.is_exact(bin.first);
      return exact_reading<Real>(bin.first, found.within > 1, rounded);
    }
    // The bin's runs may all be on either side of the estimate. The upper edge is its last value,
    // unless a double may have been rounded down to that, or the edge is 0.
    return {bin.centre(), to_value<Real>(bin.first - 1),
            to_value<Real>(bin.last + (plan_.rounded || bin.last == -1)),
            plan_.bound(bin.first, static_cast<Real>(found.below),
                        static_cast<Real>(found.below + found.within))};
  }

  void plan_exceedance(double threshold) {
    const Key key = plan_.threshold;
    place_ = scale_.place_of(key);
    const auto [first, last] = scale_.bin(place_);
    const bool doubts = scale_.is_exact(key) ? to_value<Real>(key) > threshold
                                             : kNarrowed<Real> && plan_.doubts(threshold);
    const auto to_last = [&](Key from) {
      return double{to_value<Real>(last)} - to_value<Real>(from);
    };
    least_above_ = key < first;
    likely_above_ = key < first ? 1 : key >= last ? 0 : to_last(key) / to_last(first);
    most_above_ = key < last || (key == last && doubts);
  }

  Reading<Real> exceedance(const Histogram& histogram) const {
    const uint32_t up_to = histogram.up_to(place_), within = up_to - histogram.up_to(place_ - 1);
    const auto share = [&](double of_bin) {
      return static_cast<Real>((runs_ - up_to + of_bin * within) / runs_);
    };
    const Real estimate = share(likely_above_);
    const Real lower = share(least_above_), upper = share(most_above_);
    return {estimate, lower, upper, std::max(estimate - lower, upper - estimate) * kRoundUp<Real>};
  }

  const Scale<Real>& scale_;
  StatisticPlan<Real> plan_;
  uint32_t runs_;
  uint32_t rank_ = 0;
  // For exceedance: the threshold's bin, and the share of its runs that are above the threshold.
  Code place_ = 0;
  double least_above_ = 0, likely_above_ = 0, most_above_ = 0;
};

}  // namespace quorra::estimator::binned
