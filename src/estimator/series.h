// Bracketed Robbins-Monro for one series, in plain scalar code. It defines the estimator's bits.
#pragma once

#include <array>
#include <numeric>

#include "estimator/demand.h"
#include "estimator/markers.h"

namespace quorra {

// Starts zeroed. In every call, `runs` counts the value at hand.
template <class Real, int kMarkers>
class Series {
 public:
  using Key = KeyOf<Real>;

  // True if apply() needs the value itself, and not only its code.
  bool escapes(Key x, int runs) const {
    return runs <= kWarmUp || x < packed_.min || x > packed_.max ||
           (x == packed_.min && packed_.key[0] > x) ||
           (x == packed_.max && packed_.key[kMarkers - 1] < x - 1);
  }

  int code(Key x) const {
    return std::ranges::count_if(packed_.key, [x](Key key) { return key < x; });
  }

  void apply_code(int code, int runs, const Demand& demand) {
    for (int i = 0; i < kMarkers; ++i) packed_.rank[i] += code <= i;
    if (Demand::moves_at(runs)) move(runs, demand);
  }

  void apply_escape(Key x, int runs, const Demand& demand) {
    if (runs <= kWarmUp) {
      warm_[runs - 1] = x;
      if (runs == kWarmUp) pack(Unpacked::exact(std::span(warm_).first(runs)), demand);
      return;
    }
    for (int i = 0; i < kMarkers; ++i) packed_.rank[i] += x <= packed_.key[i];
    Unpacked markers = unpack(runs);
    if (x < packed_.min) {
      markers[0].rank = 1;
      markers.insert(0, {x - 1, 0, 0, 0});
    } else if (x > packed_.max) {
      markers[kMarkers + 1].rank = runs - 1;
      markers.insert(kMarkers + 2, {x, runs, 0, 0});
    } else if (x == packed_.min) {
      markers.insert(1, markers.child(1, x, 2));
    } else {
      markers.insert(kMarkers + 1, markers.child(kMarkers + 1, x - 1, runs - 2));
    }
    pack(markers, demand);
    if (Demand::moves_at(runs)) move(runs, demand);
  }

  void add(Real value, int runs, const Demand& demand) {
    const Key x = to_key(value);
    escapes(x, runs) ? apply_escape(x, runs, demand) : apply_code(code(x), runs, demand);
  }

  Markers<Real> unpack(int runs) const {
    if (runs < kWarmUp) return Unpacked::exact(std::span(warm_).first(runs));
    Unpacked markers;
    markers.insert(0, {packed_.min - 1, 0, 0, 0});
    for (int i = 0; i < kMarkers; ++i) {
      markers.insert(i + 1, {packed_.key[i], packed_.rank[i], decode_slack(packed_.down[i]),
                             decode_slack(packed_.up[i])});
    }
    markers.insert(kMarkers + 1, {packed_.max, runs, 0, 0});
    return markers;
  }

 private:
  using Unpacked = Markers<Real>;
  using Marker = Unpacked::Marker;
  struct Packed {
    Key min, max;
    std::array<Key, kMarkers> key;
    std::array<uint16_t, kMarkers> rank;
    std::array<uint8_t, kMarkers> down, up;
  };
  static constexpr int kWarmUp = sizeof(Packed) / sizeof(Key);

  // Slack is stored as a float of 4 + 4 bits, rounded up.
  static int decode_slack(int code) { return code < 32 ? code : (16 + code % 16) << (code / 16 - 1); }
  static uint8_t encode_slack(int slack) {
    const int shift = std::max(0, int(std::bit_width(unsigned(slack))) - 5);
    return std::min(255, 16 * shift + ((slack + (1 << shift) - 1) >> shift));
  }

  // How likely a percentile is to end up between a and b, times how wide its bounds would be.
  static float cost(const Marker& a, const Marker& b, int runs, const Demand& demand) {
    if (!Unpacked::open(a, b)) return 0;
    const int width = 3 * (b.rank - a.rank) + a.down + b.up;
    return (demand.below(b.rank, runs) - demand.below(a.rank, runs)) *
           float(a.rank == 0 || b.rank == runs ? 2 * width : width);
  }

  // Duplicates go first. The edge of an atom at an extreme stays.
  static int least_useful(const Unpacked& markers, const Demand& demand) {
    const int runs = markers.back().rank;
    const auto gap = [&](int a, int b) { return cost(markers[a], markers[b], runs, demand); };
    int victim = 1;
    float least = INFINITY;
    for (int i = 1; i < markers.size() - 1; ++i) {
      const Marker& marker = markers[i];
      if (marker.key == markers[i + 1].key) return i;
      if (marker.key == markers[0].key + 1 && marker.rank >= 2) continue;
      if (marker.key == markers.back().key - 1 && marker.rank <= runs - 2) continue;
      const float loss = gap(i - 1, i + 1) - gap(i - 1, i) - gap(i, i + 1);
      if (loss < least) least = loss, victim = i;
    }
    return victim;
  }

  void pack(Unpacked markers, const Demand& demand) {
    while (markers.size() < kMarkers + 2) markers.insert(1, markers[1]);
    while (markers.size() > kMarkers + 2) markers.erase(least_useful(markers, demand));
    packed_.min = markers[0].key + 1;
    packed_.max = markers.back().key;
    for (int i = 0; i < kMarkers; ++i) {
      packed_.key[i] = markers[i + 1].key;
      packed_.rank[i] = markers[i + 1].rank;
      packed_.down[i] = encode_slack(markers[i + 1].down);
      packed_.up[i] = encode_slack(markers[i + 1].up);
    }
  }

  // One marker steps to the quarter point, of any gap, that lowers the total cost most.
  void move(int runs, const Demand& demand) {
    Unpacked markers = unpack(runs);
    int best_gap = 0;
    Marker best{};
    float most = 0;
    for (int gap = 1; gap < markers.size(); ++gap) {
      const Marker &a = markers[gap - 1], &b = markers[gap];
      if (!Unpacked::open(a, b) || b.rank - a.rank < 2) continue;
      const float whole = cost(a, b, runs, demand);
      for (int quarter = 1; quarter <= 3; ++quarter) {
        const int rank = a.rank + (quarter * (b.rank - a.rank) + 2 - quarter / 2) / 4;
        const Marker child = markers.child(gap, std::midpoint(a.key, b.key), rank);
        const float gain = whole - cost(a, child, runs, demand) - cost(child, b, runs, demand);
        if (gain > most) most = gain, best_gap = gap, best = child;
      }
    }
    if (best_gap == 0) return;
    best.key = std::min<Key>(markers.step(best_gap, best.rank), markers[best_gap].key - 1);
    markers.insert(best_gap, best);
    pack(markers, demand);
  }

  union {
    std::array<Key, kWarmUp> warm_{};
    Packed packed_;
  };
};

// Calls `use` with a new series of the given kind.
template <class Real>
auto with_series(EstimatorKind kind, auto use) {
  if (kind == EstimatorKind::kBracketedWide) return use(Series<Real, 31>{});
  if (kind == EstimatorKind::kCompact) return use(Series<Real, 4>{});
  return use(Series<Real, 15>{});
}

}  // namespace quorra
