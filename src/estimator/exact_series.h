#pragma once

#include <numeric>

#include "estimator/statistic_plan.h"

namespace quorra::estimator {

// Exact statistics of one series after another, from all their values. It deals a series into
// ordered buckets, and looks inside only those that a percentile falls in (journal/exact-maps.md).
template <class Real>
class ExactSeries {
 public:
  using Key = KeyOf<Real>;

  // The series has these values, in any order, and `dry` in the rest of its `runs`.
  void assign(std::span<const Key> wet, Key dry, uint32_t runs) {
    QUORRA_CHECK(wet.size() <= runs);
    dry_ = dry, dry_runs_ = runs - wet.size();
    keys_.resize(wet.size());
    Key low = kLargestKey<Real>, high = -low;
    uint32_t below = 0, equal = 0;
    for (const Key key : wet) {
      low = std::min(low, key), high = std::max(high, key);
      below += key < dry, equal += key == dry;
    }
    below_dry_ = below, like_dry_ = dry_runs_ + equal;
    if (wet.empty()) return;
    const auto above_low = [low](Key key) { return uint64_t(key) - uint64_t(low); };
    const int shift = std::max(0, int(std::bit_width(above_low(high))) -
                                      int(std::bit_width(wet.size() / kKeysInBucket + 1)));
    starts_.assign((above_low(high) >> shift) + 2, 0);
    for (const Key key : wet) ++starts_[above_low(key) >> shift];
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    for (const Key key : wet) keys_[--starts_[above_low(key) >> shift]] = key;
  }

  // An interval is one point, unless float32 has rounded the values or the threshold.
  Reading<Real> read(const Statistic& statistic, const StatisticPlan<Real>& plan) {
    if (plan.kind == Statistic::Kind::kExceedance) {
      const bool doubt = plan.doubts(statistic.argument);
      const Real share = above(plan.threshold) / plan.runs;
      const Real most = doubt ? above(plan.surely_not_above) / plan.runs : share;
      return {share, share, most, (most - share) * kRoundUp<Real>};
    }
    const auto [key, shared] = at(static_cast<uint32_t>(plan.target) - 1);
    return exact_reading<Real>(key, shared, plan.rounded);
  }

 private:
  static constexpr size_t kKeysInBucket = 2;

  Real above(Key threshold) const {
    uint32_t count = dry_ > threshold ? dry_runs_ : 0;
    for (const Key key : keys_) count += key > threshold;
    return static_cast<Real>(count);
  }

  // The key with so many before it in sorted order, and whether several runs have it.
  std::pair<Key, bool> at(uint32_t place) {
    if (place >= below_dry_) {
      if (place < below_dry_ + like_dry_) return {dry_, like_dry_ > 1};
      place -= dry_runs_;
    }
    const auto next = std::ranges::upper_bound(starts_, place);
    const auto first = keys_.begin() + next[-1], end = keys_.begin() + next[0];
    std::nth_element(first, keys_.begin() + place, end);
    return {keys_[place], std::count(first, end, keys_[place]) > 1};
  }

  std::vector<Key> keys_;         // the wet ones, by bucket
  std::vector<uint32_t> starts_;  // of each bucket, and then the end of the last
  Key dry_ = 0;
  uint32_t dry_runs_ = 0, below_dry_ = 0;
  uint32_t like_dry_ = 0;  // counts -0 too, if 0 is dry
};

}  // namespace quorra::estimator
