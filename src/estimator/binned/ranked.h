// Reads percentiles, extremes and exceedances from histograms.
#pragma once

#include "estimator/binned/by_code.h"
#include "estimator/binned/counter.h"
#include "estimator/binned/exceedance.h"

namespace quorra::estimator::binned {

// The histograms of some cells of the block that a counter has just read.
struct BlockHistograms {
  const Counter* counter;           // null if they are all dry
  std::span<const uint16_t> cells;  // counted from the strip's first
  std::span<const Histogram> histograms;
};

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
      targets_.push_back(
          {index, target_rank(percentile, runs), {statistics[index], runs, rounded}});
    }
    found_.resize(targets_.size());
  }

  // For each statistic, calls column(its index), and gives that put(place in the block's cells,
  // reading). Unless `kWithBounds`, a percentile's reading lacks its bound in rank.
  template <bool kWithBounds>
  void read(const BlockHistograms& block, auto column) {
    const auto [counter, cells, histograms] = block;
    for (size_t i = 0; i < targets_.size(); ++i) {
      const uint32_t rank = targets_[i].rank;
      for (size_t at = 0; at < cells.size(); ++at)
        found_[i][cells[at] % kBlockCells] = counter ? histograms[at].in_window(rank) : 0;
    }
    if (counter) counter->find_bins(found_);
    for (const ByLane<uint32_t>* bins = found_.data(); const auto [index, rank, plan] : targets_) {
      const auto put = column(index);
      for (size_t at = 0; at < cells.size(); ++at) {
        const Found found = histograms[at].at(rank, (*bins)[cells[at] % kBlockCells]);
        put(at, kWithBounds ? reading_of(found, plan) : bins_[found.code].reading);
      }
      ++bins;
    }
    for (const auto& [index, exceedance] : exceedances_) {
      const auto put = column(index);
      for (size_t at = 0; at < cells.size(); ++at) put(at, exceedance.read(histograms[at]));
    }
  }

 private:
  struct Target {
    size_t index;
    uint32_t rank;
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
  std::vector<ByLane<uint32_t>> found_;  // for each of those
  std::vector<std::pair<size_t, Exceedance<Real>>> exceedances_;
};

}  // namespace quorra::estimator::binned
