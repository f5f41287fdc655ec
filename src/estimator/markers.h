// One series' markers, unpacked: the Robbins-Monro step between them, and what they guarantee.
#pragma once

#include <array>
#include <cmath>
#include <span>

#include "estimator/accuracy.h"
#include "estimator/keys.h"
#include "estimator/narrow.h"
#include "estimator/sketch.h"

namespace quorra {

// Sorted. The first is just below the minimum and the last is the maximum. Gap j holds the keys
// above marker j - 1, up to and including marker j.
template <class Real>
class Markers {
 public:
  using Key = KeyOf<Real>;
  // Invariant: rank - down <= #(values <= key) <= rank + up.
  struct Marker {
    Key key;
    int rank, down, up;
  };

  // Exact markers: one on each distinct value, and one just below each tied value.
  static Markers exact(std::span<const Key> values) {
    std::array<Key, 64> sorted{};
    const auto end = std::partial_sort_copy(values.begin(), values.end(), sorted.begin(),
                                            sorted.begin() + values.size());
    Markers markers;
    markers.insert(0, {sorted[0] - 1, 0, 0, 0});
    for (auto first = sorted.begin(); first != end;) {
      const auto next = std::upper_bound(first, end, *first);
      if (next - first > 1 && *first - 1 > markers.back().key) {
        markers.insert(markers.size(), {*first - 1, int(first - sorted.begin()), 0, 0});
      }
      markers.insert(markers.size(), {*first, int(next - sorted.begin()), 0, 0});
      first = next;
    }
    return markers;
  }

  int size() const { return size_; }
  Marker& operator[](int i) { return markers_[i]; }
  const Marker& operator[](int i) const { return markers_[i]; }
  const Marker& back() const { return markers_[size_ - 1]; }
  void insert(int i, Marker marker) {
    std::copy_backward(&markers_[i], &markers_[size_], &markers_[size_ + 1]);
    markers_[i] = marker;
    ++size_;
  }
  void erase(int i) { std::copy(&markers_[i + 1], &markers_[size_--], &markers_[i]); }

  static bool open(const Marker& a, const Marker& b) { return b.key > a.key + 1; }

  // A marker inside `gap`, with the bounds that its neighbours imply.
  Marker child(int gap, Key key, int rank) const {
    const Marker &a = markers_[gap - 1], &b = markers_[gap];
    return {key, rank, a.down + rank - a.rank, b.up + b.rank - rank};
  }

  // The step from the gap's lower marker to `rank`. Its gain is the gap's secant 1 / (n f), bent
  // to meet the neighbouring secants, on the value axis or the logarithmic one if straighter.
  Key step(int gap, int rank) const {
    const Marker &a = markers_[gap - 1], &b = markers_[gap];
    if (rank <= a.rank) return a.key;
    if (rank >= b.rank || !open(a, b)) return b.key;
    const Fit linear = fit(gap, [](Key key) { return double{to_value<Real>(key)} / 2; });
    const Fit log = fit(gap, [](Key key) { return static_cast<double>(key); });
    const bool use_log = !(linear.bend() <= log.bend());
    const Fit& best = use_log ? log : linear;
    const double t = double(rank - a.rank) / (b.rank - a.rank);
    const double odds = best.left * (1 - t) + best.right * t;
    const double y = best.from + (best.to - best.from) * (t / (t + odds * (1 - t)));
    if (!std::isfinite(y)) return b.key;
    const Key key = use_log ? static_cast<Key>(y) : to_key(static_cast<Real>(2 * y));
    return std::clamp<Key>(key, a.key + 1, b.key);
  }

  Reading<Real> read(const Statistic& statistic) const {
    switch (statistic.kind) {
      case Statistic::Kind::kMinimum:
        return reading(markers_[0].key + 1, markers_[0].key + 1, markers_[0].key + 1, 0);
      case Statistic::Kind::kMaximum:
        return reading(back().key, back().key, back().key, 0);
      case Statistic::Kind::kExceedance:
        return exceedance(statistic.argument);
      default:
        return percentile(statistic.argument);
    }
  }

 private:
  struct Fit {
    double from, to, left, right;
    double bend() const { return std::max(left, 1 / left) * std::max(right, 1 / right); }
  };

  Fit fit(int gap, auto axis) const {
    const auto& m = markers_;
    const auto mass = [&](int i) { return std::max(0.5, double(m[i].rank - m[i - 1].rank)); };
    const auto secant = [&](int i) { return (axis(m[i].key) - axis(m[i - 1].key)) / mass(i); };
    const auto ratio = [&](int i) {
      return (mass(gap) * secant(gap) / secant(i) + mass(i)) / (mass(gap) + mass(i));
    };
    const bool has_left = gap > 1 && open(m[gap - 2], m[gap - 1]);
    const bool has_right = gap + 1 < size_ && open(m[gap], m[gap + 1]);
    const double left = has_left ? ratio(gap - 1) : 1;
    const double right = has_right ? 1 / ratio(gap + 1) : left;
    return {axis(m[gap - 1].key), axis(m[gap].key), has_left ? left : right, right};
  }

  // Widens the interval by one float32 step, for narrow().
  static Reading<Real> reading(Key estimate, Key lower, Key upper, double bound) {
    constexpr bool kNarrowed = sizeof(Real) == 4;
    return {to_value<Real>(estimate), to_value<Real>(lower - (kNarrowed && lower != 0)),
            to_value<Real>(upper + (kNarrowed && upper != 0)), Real(bound * (1 + 0x1p-20))};
  }

  int fewest_up_to(Key key) const {
    int count = 0;
    for (int i = 0; i < size_ && markers_[i].key <= key; ++i) {
      count = std::max(count, markers_[i].rank - markers_[i].down);
    }
    return count;
  }

  int most_up_to(Key key) const {
    int count = back().rank;
    for (int i = size_ - 1; i >= 0 && markers_[i].key >= key; --i) {
      count = std::min(count, markers_[i].rank + markers_[i].up);
    }
    return count;
  }

  Reading<Real> percentile(double percentile) const {
    const double runs = back().rank;
    const int target = target_rank(percentile, back().rank);
    int gap = 1;
    while (markers_[gap].rank < target) ++gap;
    Key lower = markers_[0].key + 1, upper = back().key;
    for (const Marker& marker : std::span(markers_).first(size_)) {
      if (marker.rank + marker.up < target) lower = std::max<Key>(lower, marker.key + 1);
      if (marker.rank - marker.down >= target) upper = std::min(upper, marker.key);
    }
    const Key estimate = std::clamp(step(gap, target), lower, upper);
    const double level = percentile / 100;
    return reading(estimate, lower, upper,
                   std::max({0.0, level - fewest_up_to(estimate) / runs,
                             most_up_to(estimate - 1) / runs - level}));
  }

  Reading<Real> exceedance(double threshold) const {
    constexpr double kLargest = std::numeric_limits<Real>::max();
    const double clamped = std::clamp(threshold, -kLargest, kLargest);
    const Key key = to_key<Real>(sizeof(Real) == 4 ? narrow(clamped) : clamped);
    const double runs = back().rank;
    const double lower = 1 - most_up_to(key) / runs;
    const double upper = 1 - fewest_up_to(key - (sizeof(Real) == 4 && key != 0)) / runs;
    return {Real((lower + upper) / 2), Real(lower * (1 - 0x1p-20)),
            Real(std::min(1.0, upper * (1 + 0x1p-20))), Real((upper - lower) / 2 + 0x1p-22)};
  }

  std::array<Marker, 68> markers_;
  int size_ = 0;
};

}  // namespace quorra
