// What can be read from one series' markers, once they have admitted its escapes. read-inl.h does
// the same sums for the percentiles of many series at once.
#pragma once

#include "estimator/markers.h"
#include "estimator/stated/markers.h"
#include "estimator/stated/promise.h"

namespace quorra::estimator::stated {

// Serves any number of series in turn, on one thread.
template <class Real>
class Reader {
 public:
  using Key = KeyOf<Real>;

  // `thresholds` ascend, and outlive it.
  Reader(const Promise& promise, std::span<const Key> thresholds, uint32_t runs)
      : targets_(promise.targets(runs)), ranges_(targets_.size()), thresholds_(thresholds) {}

  // They have admitted their escapes, and are not empty. Their keys must last while it reads.
  template <class Word>
  void open(MarkerView<Real, Word> markers) {
    list_.unpack(markers);
    for (size_t i = 0; i < targets_.size(); ++i) ranges_[i] = certified(targets_[i]);
  }

  Reading<Real> read(const StatisticPlan<Real>& plan) const {
    switch (plan.kind) {
      case Statistic::Kind::kPercentile:
        return percentile(plan);
      case Statistic::Kind::kMinimum:
        return exact_reading<Real>(list_.key[0]);
      case Statistic::Kind::kMaximum:
        return exact_reading<Real>(list_.key[list_.size - 1]);
      case Statistic::Kind::kExceedance:
        return exceedance(plan);
      default:
        __builtin_unreachable();
    }
  }

 private:
  struct Unpacked {
    const Key* key;
    std::vector<float> up_to, below, first_rank, last_rank;
    int size;

    template <class Word>
    void unpack(MarkerView<Real, Word> markers) {
      key = markers.key, size = markers.size;
      const auto fill = [&](std::vector<float>& column, auto part) {
        if (column.size() < markers.size) column.resize(markers.size);
        std::transform(markers.word, markers.word + markers.size, column.begin(), part);
      };
      fill(up_to, [](Word word) { return Counts<Word>::up_to(word); });
      fill(below, [](Word word) { return Counts<Word>::below(word); });
      fill(first_rank, [](Word word) { return Counts<Word>::first_rank(word); });
      fill(last_rank, [](Word word) { return Counts<Word>::last_rank(word); });
    }
    float mass(int gap) const { return std::max(first_rank[gap] - last_rank[gap - 1], 0.f); }
  };
  struct Range {
    Key lowest, highest;
  };

  // How many markers have less than `limit` in `column`.
  template <class T>
  int fewer(const auto& column, T limit) const {
    int count = 0;
    for (int i = 0; i < list_.size; ++i) count += column[i] < limit;
    return count;
  }
  // The first marker that is surely at or above the value of this rank, and the last at or below
  // it.
  int first_reaching(float rank) const {
    return std::min(fewer(list_.up_to, rank), list_.size - 1);
  }
  int last_within(float rank) const { return std::max(fewer(list_.below, rank) - 1, 0); }

  // The keys that are certain to be within the allowed error. It keeps a rank in hand where it can,
  // so that rounding cannot make a bound look larger than the stated one.
  Range certified(const Promise::Target& target) const {
    int first = 0, last = 0;
    for (const float ranks : {std::max(target.allowed - 1, 0.f), target.allowed}) {
      first = first_reaching(target.rank - ranks), last = last_within(target.rank + ranks);
      if (first <= last) break;
    }
    // Only a state that was forged has a gap that spans them all.
    first = std::min(first, last);
    return {list_.key[first], list_.key[last]};
  }

  // The gap's own values are ranked from 0.
  Curve<Real> curve(int gap) const {
    const auto marker = [&](int i, Real rank) { return Marker<Real>{list_.key[i], 0, rank, 0}; };
    const Marker<Real> a = marker(gap - 1, 0), b = marker(gap, list_.mass(gap));
    return Curve<Real>({gap > 1 ? marker(gap - 2, -list_.mass(gap - 1)) : a, a, b,
                        gap + 1 < list_.size ? marker(gap + 1, b.rank + list_.mass(gap + 1)) : b});
  }

  Key step_to(float rank) const {
    int i = 0;
    while (i + 1 < list_.size && list_.last_rank[i] < rank) ++i;
    if (i == 0 || list_.first_rank[i] <= rank || list_.key[i - 1] + 1 == list_.key[i])
      return list_.key[i];
    return curve(i).key_at(rank - list_.last_rank[i - 1]);
  }

  float fewest_up_to(Key key) const {
    const int i = fewer(list_.key, key + 1);
    return i > 0 ? list_.up_to[i - 1] : 0;
  }
  float most_below(Key key) const {
    const int i = fewer(list_.key, key);
    return i < list_.size ? list_.below[i] : list_.up_to[i - 1];
  }

  Reading<Real> percentile(const StatisticPlan<Real>& plan) const {
    const float target = plan.target;
    const Key lower = list_.key[last_within(target)], upper = list_.key[first_reaching(target)];
    Key estimate = lower == upper ? lower : step_to(target);
    // Every percentile keeps to the listed ones' ranges, so that none can cross another.
    for (size_t i = 0; i < targets_.size(); ++i) {
      if (targets_[i].rank <= target) estimate = std::max(estimate, ranges_[i].lowest);
    }
    for (size_t i = 0; i < targets_.size(); ++i) {
      if (targets_[i].rank >= target) estimate = std::min(estimate, ranges_[i].highest);
    }
    estimate = std::min(std::max(estimate, lower), upper);
    return interval_reading<Real>(
        estimate, lower, upper, plan.bound(estimate, fewest_up_to(estimate), most_below(estimate)));
  }

  Reading<Real> exceedance(const StatisticPlan<Real>& plan) const {
    const Key threshold = plan.threshold;
    const int i = fewer(list_.key, threshold);
    if (i < list_.size && list_.key[i] == threshold &&
        std::ranges::binary_search(thresholds_, threshold)) {
      // Both of its counts are exact: see pin_thresholds().
      const Real fewest = plan.surely_not_above < threshold ? list_.below[i] : list_.up_to[i];
      return exceedance_reading<Real>(list_.up_to[i], fewest, list_.up_to[i], plan.runs);
    }
    Real guess = i < list_.size ? list_.last_rank[i] : plan.runs;
    if (i < list_.size && threshold < list_.key[i]) {
      guess = i == 0 ? 0 : list_.last_rank[i - 1];
      if (i > 0 && list_.mass(i) > 1) guess += curve(i).rank_at(threshold);
    }
    return exceedance_reading<Real>(guess, fewest_up_to(plan.surely_not_above),
                                    most_below(threshold + 1), plan.runs);
  }

  std::vector<Promise::Target> targets_;
  std::vector<Range> ranges_;
  std::span<const Key> thresholds_;
  Unpacked list_;
};

}  // namespace quorra::estimator::stated
