// The markers of one bracketed series while they are being rearranged, in scalar code.
// kernel/marker_editor-inl.h does the same for a vector of series.
#pragma once

#include <array>

#include "estimator/escapes.h"
#include "estimator/markers.h"
#include "estimator/rules.h"

namespace quorra::estimator {

// Packs and unpacks the word that WordLayout describes.
template <class Real>
struct WordCodec {
  using Key = KeyOf<Real>;
  static constexpr uint32_t kStageBits = 3u << WordLayout::kStageShift;

  explicit WordCodec(const WordLayout& word_layout)
      : layout(word_layout),
        slack_offset(1 << layout.slack_precision),
        slack_dropped_bits(FloatFormat<Real>::kMantissaBits - layout.slack_precision),
        per_fraction(1 / Real(layout.fraction_mask())) {}

  static Stage stage(uint32_t word) { return Stage(word >> WordLayout::kStageShift); }

  // The slack's code is the leading bits of the float slack + slack_offset.
  Real slack(uint32_t word) const {
    const Key code = word >> layout.slack_shift & layout.slack_mask();
    return to_value<Real>((code << slack_dropped_bits) + to_key(slack_offset)) - slack_offset;
  }

  Marker<Real> unpack(Key key, uint32_t word, Real runs) const {
    const Real low = word & layout.low_mask();
    const Real fraction = Real(word >> layout.fraction_shift & layout.fraction_mask());
    const Real high = std::min(low + slack(word), runs);
    return {key, low, std::min(low + slack(word) * (fraction * per_fraction), high), high};
  }

  uint32_t with_rank(uint32_t word, Real rank) const {
    const Real above_low = rank - Real(word & layout.low_mask());
    const Real share = std::clamp<Real>(above_low / std::max<Real>(slack(word), 1), 0, 1);
    const auto fraction = uint32_t(share * Real(layout.fraction_mask()) + Real(0.5));
    return (word & ~(layout.fraction_mask() << layout.fraction_shift)) |
           fraction << layout.fraction_shift;
  }

  // For a new marker between a and b, which inherits a's lower bound and b's upper one.
  uint32_t child(const Marker<Real>& a, const Marker<Real>& b, Real rank, Stage stage) const {
    const Key rounded_up = to_key(b.high - a.low + slack_offset) - to_key(slack_offset) +
                           ((Key{1} << slack_dropped_bits) - 1);
    const uint32_t slack_code = rounded_up >> slack_dropped_bits;
    return with_rank(uint32_t(a.low) | slack_code << layout.slack_shift |
                         uint32_t(stage) << WordLayout::kStageShift,
                     rank);
  }

  WordLayout layout;
  Real slack_offset;
  int slack_dropped_bits;
  Real per_fraction;
};

template <class Key>
struct PackedMarkers {
  Key min, max;
  std::array<Key, kMarkers> keys;
  std::array<uint32_t, kMarkers> words;
};

template <class Real>
class MarkerEditor {
 public:
  using Key = KeyOf<Real>;

  MarkerEditor(const Rules<Real>& rules, const PackedMarkers<Key>& state, uint32_t runs)
      : codec_(rules.layout()), now_(rules.moment(runs)) {
    set(0, state.min - 1, 0);
    for (int i = 1; i <= kMarkers; ++i) set(i, state.keys[i - 1], state.words[i - 1]);
    set(kTop, state.max, runs);
  }

  PackedMarkers<Key> pack() const {
    PackedMarkers<Key> state{markers_[0].key + 1, markers_[kTop].key};
    for (int i = 1; i <= kMarkers; ++i) {
      state.keys[i - 1] = markers_[i].key;
      state.words[i - 1] = words_[i];
    }
    return state;
  }

  // Takes in the escapes since the last round, which have been counted already.
  void admit(const Escapes<Key, 1>& escapes) {
    const auto count = [&](Escape kind) { return escapes.count[kind][0]; };
    const Key min = markers_[0].key + 1, max = markers_[kTop].key;
    if (count(kBelowMin) > 0) markers_[0].key = escapes.key[kBelowMin][0] - 1;
    if (count(kAboveMax) > 0) markers_[kTop].key = escapes.key[kAboveMax][0];
    if (count(kWatched) > 0) {
      const Key under = escapes.under_observed[0], ties = escapes.ties[kWatched][0];
      move_watcher_onto(escapes.key[kWatched][0], under, ties, count(kWatched) - 1 - under - ties);
    }

    // Every value beyond an old extreme escaped, so markers that are put there have exact counts:
    // beside that extreme, beside the waypoint, and beside the new extreme if that is an atom.
    if (const Marker<Real> lowest = markers_[1]; count(kBelowMin) > 0) {
      if (lowest.rank > now_.heavy_bottom || lowest.key == min) {
        insert_and_drop(1, min - 1, count(kBelowMin));
      }
      if (const Key passed = escapes.from_waypoint[kBelowMin][0]; passed > 1) {
        insert_and_drop(1, escapes.waypoint[kBelowMin][0] - 1, passed - 1);
      }
      if (const Key ties = escapes.ties[kBelowMin][0]; ties > 0) {
        insert_and_drop(1, escapes.key[kBelowMin][0], ties + 1);
      }
    } else if (const Real ties = count(kAtMin); ties > 0) {
      insert_and_drop(1, min,
                      codec_.child({min, ties, ties, ties}, lowest, ties + 1, Stage::kObserved));
    }
    if (const Marker<Real> highest = markers_[kMarkers]; count(kAboveMax) > 0) {
      if (now_.runs - highest.rank > now_.heavy_top || highest.key >= max - 1) {
        insert_and_drop(kTop, max, now_.runs - count(kAboveMax));
      }
      if (const Key passed = escapes.from_waypoint[kAboveMax][0]; passed > 1) {
        insert_and_drop(kTop, escapes.waypoint[kAboveMax][0], now_.runs - (passed - 1));
      }
      if (const Key ties = escapes.ties[kAboveMax][0]; ties > 0) {
        insert_and_drop(kTop, escapes.key[kAboveMax][0] - 1, now_.runs - (ties + 1));
      }
    } else if (count(kAtMax) > 0 && highest.key < max - 1) {
      const Real rest = now_.runs - count(kAtMax);
      insert_and_drop(kTop, max - 1,
                      codec_.child(highest, {max, rest, rest, rest}, rest - 1, Stage::kObserved));
    }
  }

  // Corrects the ranks of young markers, and makes all ranks ascend.
  void learn() {
    for (int i = 1; i < size_ - 1; ++i) {
      const Stage stage = codec_.stage(words_[i]);
      if (stage == Stage::kWatching) settle(i);
      if (stage == Stage::kStepped) learn(i, tuning::kSteppedTolerance);
      if (stage == Stage::kObserved) learn(i, tuning::kObservedTolerance);
    }
    for (int i = 1; i < size_ - 1; ++i) {
      markers_[i].rank = std::max(markers_[i].rank, markers_[i - 1].rank);
    }
  }

  // Splits the costliest gap, and drops the marker that is missed least, which may be the new one.
  void move() {
    learn();
    const int gap = costliest_gap();
    if (gap == 0) return;
    const Window<Real> window = list().window(gap);
    const Split split = plan_split(window);
    insert(gap, split.key, codec_.child(window.a, window.b, split.rank, Stage::kStepped));
    const int victim = least_useful(split.by_observing ? gap : kNobody);
    const uint32_t watching = words_[gap - 1] | WordCodec<Real>::kStageBits;
    drop(victim, gap);
    if (victim != gap && split.by_observing) set(gap - (victim < gap), window.a.key, watching);
  }

  Reading<Real> read(const StatisticPlan<Real>& plan) {
    learn();
    for (int i = size_ - 2; i > 0; --i) {
      markers_[i].high = std::min(markers_[i].high, markers_[i + 1].high);
      markers_[i].rank = std::min(markers_[i].rank, markers_[i].high);
    }
    return list().read(plan, /*snaps=*/true);
  }

 private:
  static constexpr int kTop = kMarkers + 1;
  static constexpr int kNobody = -2;
  struct Split {
    Key key;
    Real rank;
    bool by_observing;
  };

  MarkerList<Real> list() const { return MarkerList<Real>(std::span(markers_).first(size_)); }

  void set(int i, Key key, uint32_t word) {
    words_[i] = word;
    markers_[i] = codec_.unpack(key, word, now_.runs);
  }
  void settle(int i) { words_[i] &= ~WordCodec<Real>::kStageBits; }

  void insert(int i, Key key, uint32_t word) {
    std::shift_right(&markers_[i], markers_.data() + size_ + 1, 1);
    std::shift_right(&words_[i], words_.data() + size_ + 1, 1);
    ++size_;
    set(i, key, word);
  }

  // Markers whose neighbours have changed are no longer young.
  void drop(int victim, int newcomer) {
    if (victim != newcomer) {
      for (const int i : {victim - 1, victim + 1, newcomer - 1, newcomer + 1}) settle(i);
    }
    std::shift_left(&markers_[victim], markers_.data() + size_, 1);
    std::shift_left(&words_[victim], words_.data() + size_, 1);
    --size_;
  }

  void insert_and_drop(int i, Key key, uint32_t word) {
    insert(i, key, word);
    drop(least_useful(kNobody), i);
  }

  // Onto the observed value `x`, given on which side of it the later values in that gap fell. A tie
  // shows an atom (a value that many runs share), which needs a marker just below it too.
  void move_watcher_onto(Key x, Real under, Real ties, Real over) {
    int i = kMarkers;
    while (codec_.stage(words_[i]) != Stage::kWatching) QUORRA_CHECK(--i > 0);
    const Marker<Real> a = markers_[i], b = markers_[i + 1];
    // For a marker with so many of the later values on each side, and a share of the earlier ones.
    const auto word = [&](Real below, Real above, Real share) {
      const Real from = a.rank + below, to = b.rank - above;
      return codec_.child({a.key, a.low + below, from, a.high}, {b.key, b.low, to, b.high - above},
                          from + (to - from) * share, Stage::kObserved);
    };
    if (x == b.key) return set(i, x - 1, word(under, ties, Real(tuning::kTieShare)));
    if (ties == 0 || x - 1 == a.key) {
      return set(i, x, word(under + ties, over, way_through(a.key, x, b.key)));
    }
    const Real seen = under + ties + over + 1;
    set(i, x, word(under + ties, over, (seen - over) / seen));
    insert_and_drop(i, x - 1, word(under, ties + over, under / seen));
  }

  // A young marker was born with its neighbours' bounds, so the differences since then count the
  // later values on each side of it. The earlier ones must divide in much the same way.
  void learn(int i, Real tolerance) {
    const Marker<Real>&a = markers_[i - 1], &x = markers_[i], &b = markers_[i + 1];
    const Real below = std::max<Real>(x.low - a.low, 0);
    const Real later = below + std::max<Real>(b.high - x.high, 0);
    const Real earlier = b.rank - a.rank - later;
    if (!(later > 0 && earlier > 0)) return;
    const Real prior = tuning::kPriorCount;
    const Real seen = below / later;
    const Real smoothed = (below + prior / 2) / (later + prior);
    const Real margin = tolerance * std::sqrt(smoothed * (1 - smoothed) / (later + prior));
    const Real known = a.rank + below;
    const Real rank = std::clamp(x.rank, known + earlier * (std::min(seen, smoothed) - margin),
                                 known + earlier * (std::max(seen, smoothed) + margin));
    if (rank != x.rank) set(i, x.key, codec_.with_rank(words_[i], rank));
  }

  // How far x is through a gap, in value or in keys: whichever of the two is nearer a half.
  static Real way_through(Key from, Key x, Key to) {
    constexpr Real kLargest = std::numeric_limits<Real>::max();
    const Real by_value = std::min(to_value<Real>(x) - to_value<Real>(from), kLargest) /
                          std::clamp(to_value<Real>(to) - to_value<Real>(from),
                                     std::numeric_limits<Real>::denorm_min(), kLargest);
    const Real by_key =
        Real((x >> 1) - (from >> 1)) / Real(std::max<Key>((to >> 1) - (from >> 1), 1));
    return std::clamp(Real(0.5), std::min(by_value, by_key), std::max(by_value, by_key));
  }

  // Whether a gap spans more than 2^-halvings of the range, both in value and in keys.
  bool spans(const Marker<Real>& a, const Marker<Real>& b, int halvings) const {
    const auto value = [](Key key) { return to_value<Real>(key) * Real(0.5); };
    const Key first = markers_[0].key, last = markers_[size_ - 1].key;
    return value(b.key) - value(a.key) > (value(last) - value(first)) / Real(1 << halvings) &&
           (b.key >> 1) - (a.key >> 1) > ((last >> 1) - (first >> 1)) >> halvings;
  }

  // How likely a percentile is to end up between a and b, times how wrong it could then be.
  Real cost(const Marker<Real>& a, const Marker<Real>& b) const {
    if (!is_open(a, b)) return 0;
    const Real mass = b.rank - a.rank, width = b.high - a.low, share = width * now_.per_run;
    const Real harm = mass + Real(tuning::kSlackCost) * (width - mass) +
                      Real(tuning::kWidthCost) * (share * share) * width;
    Real cost = (now_.demand(b.rank) - now_.demand(a.rank)) * harm;
    if (a.rank == 0 || b.rank == now_.runs) cost *= Real(tuning::kOuterGapCost);
    return spans(a, b, 1) ? cost + Real(tuning::kVoidCost) * now_.runs : cost;
  }

  // 0 if no gap is worth splitting.
  int costliest_gap() const {
    int gap = 0;
    Real most = 0;
    for (int j = 1; j < size_; ++j) {
      const Marker<Real>&a = markers_[j - 1], &b = markers_[j];
      if (b.rank - a.rank < 2 && !spans(a, b, 1)) continue;
      if (const Real gap_cost = cost(a, b); gap_cost > most) most = gap_cost, gap = j;
    }
    return gap;
  }

  // The marker to drop. Duplicates go first. Markers that isolate an atom at an extreme stay, as do
  // those beside `watch`.
  int least_useful(int watch) const {
    const Key min = markers_[0].key + 1, max = markers_[size_ - 1].key;
    int victim = 0;
    Real least = std::numeric_limits<Real>::max();
    for (int i = 1; i < size_ - 1; ++i) {
      const Marker<Real>&a = markers_[i - 1], &x = markers_[i], &b = markers_[i + 1];
      if (x.key == a.key || x.key == max) return i;
      if (x.key == min || x.key == max - 1 || i == watch - 1 || i == watch + 1) continue;
      const Real loss = cost(a, b) - cost(a, x) - cost(x, b);
      if (loss < least) least = loss, victim = i;
    }
    return victim;
  }

  // The eighth of the gap's mass at which a split leaves the least cost.
  Real best_rank(const Marker<Real>& a, const Marker<Real>& b) const {
    Real best = 0, least = std::numeric_limits<Real>::max();
    for (int eighths = 1; eighths < 8; ++eighths) {
      const Real rank = a.rank + (b.rank - a.rank) * (Real(eighths) / 8);
      const Real left = (now_.demand(rank) - now_.demand(a.rank)) * (rank - a.rank);
      const Real total = left + (now_.demand(b.rank) - now_.demand(rank)) * (b.rank - rank);
      if (total < least) least = total, best = rank;
    }
    return best;
  }

  Split plan_split(const Window<Real>& window) const {
    const Marker<Real>&a = window.a, &b = window.b;
    // A marker in the middle of a void counts each mode exactly from then on.
    if (spans(a, b, 1)) {
      const Real middle = to_value<Real>(a.key) * Real(0.5) + to_value<Real>(b.key) * Real(0.5);
      return {std::clamp<Key>(to_key(middle), a.key + 1, b.key - 1), (a.rank + b.rank) / 2, false};
    }
    const Curve<Real> curve(window);
    const Real rank = best_rank(a, b);
    const Real slack = ((a.high - a.low) + (b.high - b.low)) / (b.rank - a.rank);
    const bool beside_atom = window.before.key + 1 == a.key || b.key + 1 == window.after.key;
    const bool doubtful =
        now_.runs < tuning::kObserveOnlyBelowRuns || beside_atom ||
        curve.sparseness() > Real(tuning::kSparseGap) ||
        Real(tuning::kSlackDoubt) * slack - curve.sparseness() > Real(tuning::kDenseGap);
    return {std::min<Key>(curve.key_at(rank), b.key - 1), rank, doubtful && !spans(a, b, 2)};
  }

  WordCodec<Real> codec_;
  Rules<Real>::Moment now_;
  int size_ = kMarkers + 2;
  std::array<Marker<Real>, kMarkers + 3> markers_;
  std::array<uint32_t, kMarkers + 3> words_;
};

}  // namespace quorra::estimator
