// A value escapes if its code is not enough, as for a new extreme. It is then logged whole, but it
// changes no key until the next round. This is all that the round needs to know of such values, so
// however many escape, they never take more room than this.
#pragma once

#include <cstddef>
#include <cstdint>

namespace quorra::estimator {

// The extremes meant here are those of the last round.
enum Escape : uint8_t {
  kBelowMin,
  kAboveMax,
  kWatched,  // in the gap where a marker waits for a value
  kAtMin,    // a tie with an extreme that no marker isolates yet
  kAtMax,
};
constexpr size_t kEscapeKinds = 5;
// The first kinds keep one of their values: the lowest, the highest, and the first observed.
constexpr size_t kKeyedEscapes = 3;

// For kSeries series. It starts as zeros.
template <class Key, size_t kSeries>
struct Escapes {
  Key count[kEscapeKinds][kSeries];
  // The rest holds only where that count is not 0.
  Key key[kKeyedEscapes][kSeries];
  Key ties[kKeyedEscapes][kSeries];  // later escapes that were equal to the key
  Key under_observed[kSeries];       // in a watched gap, those that were below it
  // In sorted order nearly all of a round's values lie beyond an extreme, and would make one wide
  // gap. So the extreme is also noted half way, and the escapes beyond that are counted.
  Key waypoint[2][kSeries];
  Key from_waypoint[2][kSeries];  // itself and those beyond; 0 if there is none

  // In manifest order. The waypoint is the extreme after `half_way` escapes; never, if that is 0.
  void add(size_t series, Escape kind, Key x, uint32_t half_way) {
    const Key seen = ++count[kind][series];
    if (kind >= kKeyedEscapes) return;
    const auto beyond = [kind, x](Key other) { return kind == kBelowMin ? x < other : x > other; };
    Key& kept = key[kind][series];
    if (seen == 1 || (kind != kWatched && beyond(kept))) {
      kept = x, ties[kind][series] = 0;
    } else {
      ties[kind][series] += x == kept;
    }
    if (kind == kWatched) {
      under_observed[series] = seen == 1 ? 0 : under_observed[series] + (x < kept);
    } else if (Key& passed = from_waypoint[kind][series]; seen == Key(half_way)) {
      waypoint[kind][series] = kept, passed = 1;
    } else {
      passed = seen == 1 || passed == 0 ? 0 : passed + beyond(waypoint[kind][series]);
    }
  }
};

}  // namespace quorra::estimator
