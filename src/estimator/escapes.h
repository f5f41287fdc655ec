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
  Key under_observed[kSeries];       // and those that were below it

  // In manifest order.
  void add(size_t series, Escape kind, Key x) {
    const bool first = count[kind][series]++ == 0;
    if (kind >= kKeyedEscapes) return;
    Key& kept = key[kind][series];
    if (kind == kWatched) under_observed[series] = first ? 0 : under_observed[series] + (x < kept);
    if (first || (kind == kBelowMin && x < kept) || (kind == kAboveMax && x > kept)) {
      kept = x, ties[kind][series] = 0;
    } else {
      ties[kind][series] += x == kept;
    }
  }
};

}  // namespace quorra::estimator
