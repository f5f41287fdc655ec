// Reads percentiles, extremes and exceedances from histograms.
#pragma once

#include "estimator/binned/by_code.h"
#include "estimator/binned/exceedance.h"

namespace quorra::estimator::binned {

// Not thread-safe.
template <class Real>
class RankedReader {
 public:
  // It passes over statistics of other kinds. The scale must outlive it, and the rest is as for
  // StatisticPlan.
  RankedReader(const Scale<Real>& scale, std::span<const Statistic> statistics, uint32_t runs,
               bool rounded)
      : bins_([&scale, rounded](Code code) {
          return figures_of(scale, code, kNarrowed<Real> && rounded);
        }) {
    using Kind = Statistic::Kind;
    for (size_t index = 0; index < statistics.size(); ++index) {
      const auto [kind, argument] = statistics[index];
      if (about(kind).needs != Option::kNone) continue;
      if (kind == Kind::kExceedance) {
        exceedances_.emplace_back(index, Exceedance<Real>(scale, argument, runs, rounded));
        continue;
      }
      const double percentile = kind == Kind::kMinimum   ? 0
                                : kind == Kind::kMaximum ? 100
                                                         : argument;
      if (targets_.size() % kAtOnce == 0) ranks_.emplace_back().fill(1);
      ranks_.back()[targets_.size() % kAtOnce] = target_rank(percentile, runs);
      targets_.push_back({index, {statistics[index], runs, rounded}});
    }
  }

  // Calls put(index in the statistics, reading).
  void read(const Histogram& histogram, auto put) {
    std::span<const Target> rest = targets_;
    for (const std::array<uint32_t, kAtOnce>& ranks : ranks_) {
      const std::array<Found, kAtOnce> found = histogram.at(ranks);
      const size_t count = std::min(rest.size(), kAtOnce);
      for (size_t i = 0; i < count; ++i) put(rest[i].index, reading_of(found[i], rest[i].plan));
      rest = rest.subspan(count);
    }
    for (const auto& [index, exceedance] : exceedances_) put(index, exceedance.read(histogram));
  }

 private:
  static constexpr size_t kAtOnce = 5;  // as many as a study has by default

  struct Target {
    size_t index;
    StatisticPlan<Real> plan;
  };
  struct Figures {
    Reading<Real> reading;  // if several runs are in the bin
    bool has_one_value;
  };

  static Figures figures_of(const Scale<Real>& scale, Code code, bool rounded) {
    const Bin<Real> bin = scale.bin(code);
    if (bin.first == bin.last)
      return {exact_reading<Real>(bin.first, true, rounded && !scale.is_exact(bin.first)), true};
    // The upper edge is the last value, unless a double may have been rounded down to that, or the
    // edge is 0.
    return {{bin.centre(), to_value<Real>(bin.first - 1),
             to_value<Real>(bin.last + (rounded || bin.last == -1))},
            false};
  }

  Reading<Real> reading_of(const Found& found, const StatisticPlan<Real>& plan) {
    const auto& [known, has_one_value] = bins_[found.code];
    // The bin's runs may all be on either side of the estimate.
    const Real bound = has_one_value ? (found.within > 1 ? known.back() : 0)
                                     : plan.bound(0, static_cast<Real>(found.below),
                                                  static_cast<Real>(found.below + found.within));
    return {known[0], known[1], known[2], bound};
  }

  ByCode<Figures, 1024> bins_;
  std::vector<Target> targets_;
  std::vector<std::array<uint32_t, kAtOnce>> ranks_;  // theirs, filled up with 1
  std::vector<std::pair<size_t, Exceedance<Real>>> exceedances_;
};

}  // namespace quorra::estimator::binned
