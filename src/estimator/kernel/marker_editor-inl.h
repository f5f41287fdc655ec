// marker_editor.h for a vector of series: escapes and moves. The reasons for each rule are given
// there.
#if defined(QUORRA_KERNEL_MARKER_EDITOR) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_MARKER_EDITOR
#undef QUORRA_KERNEL_MARKER_EDITOR
#else
#define QUORRA_KERNEL_MARKER_EDITOR
#endif

#include "estimator/kernel/prices-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

template <class Real, int kMarkers>
class MarkerEditor {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;
  using Bools = Keys::Bools;
  using Moment = Rules<Real>::Moment;
  static constexpr int kTop = kMarkers + 1;

  HWY_INLINE MarkerEditor(const Words<Real>& words, const Moment& now,
                          SeriesVector<Real, kMarkers>& series)
      : words_(words), now_(now), series_(series) {}

  // The watching marker, or -1.
  static HWY_INLINE Keys watcher(SeriesVector<Real, kMarkers>& series) {
    Keys found = -1;
#pragma GCC unroll 31
    for (int i = 1; i <= kMarkers; ++i) {
      const Keys stage = Words<Real>::stage(series.word(i));
      found = pick(stage == Words<Real>::bits_of(Stage::kWatching), Keys(i), found);
    }
    return found;
  }

  // The values `x` have been counted, in the gaps `code`. Keeps `watched` equal to watcher().
  HWY_INLINE void escape(Bools escaped, Keys x, Keys code, Keys& watched) {
    const Keys min = series_.min(), max = series_.max();
    const Bools below = escaped & (x < min), above = escaped & (x > max);
    const Bools inside = escaped & ~(below | above);
    const Bools awaited = inside & (code == watched), tied = inside & ~awaited;
    const Marker<Real> lowest = marker(1), highest = marker(kMarkers);
    if (awaited.any()) {
      move_onto(x, pick(awaited, watched, 0));
      watched = pick(awaited, Keys(-1), watched);
    }
    series_.min() = pick(below, x, min);
    series_.max() = pick(above, x, max);

    const Bools keep_min = below & ((lowest.rank > now_.heavy_bottom) | (lowest.key == min));
    const Bools keep_max =
        above & ((Reals(now_.runs) - highest.rank > now_.heavy_top) | (highest.key >= max - 1));
    if (!(keep_min | keep_max | tied).any()) return;

    const Bools at_bottom = keep_min | (tied & (x == min));
    const Marker<Real> a = pick(at_bottom, {min, 0, 0, 0}, highest);
    const Marker<Real> b = pick(at_bottom, lowest, {max, now_.runs, now_.runs, now_.runs});
    const Keys isolating =
        words_.child(a, b, pick(at_bottom, Reals(2), now_.runs - 2), Stage::kObserved);
    const Keys exact = pick(at_bottom, Keys(1), now_.runs - 1);
    add_outer(keep_min | keep_max | tied, pick(at_bottom, Keys(1), kTop),
              pick(at_bottom, minus(min, ~tied), minus(max, tied)), pick(tied, isolating, exact));
    watched = watcher(series_);
  }

  HWY_NOINLINE void move() {
    const Words<Real> words = words_;
    Unpacked<Real, kMarkers> list(words, series_, now_.runs);
    list.learn(words, series_, now_.runs);
    const Prices<Real, kMarkers> prices(now_, list);
    const Bools moving = prices.costliest_gap() > 0;
    if (!moving.any()) return;

    const Keys gap = max(prices.costliest_gap(), 1);
    const Window<Real> window = list.window(gap);
    const Marker<Real>&a = window.a, &b = window.b;
    const auto nearby = prices.neighbourhood(gap, window);
    const Bools in_void = prices.spans(nearby.a, nearby.b, 1);
    const Curve<Real> curve(window);
    const Reals stepped_rank = prices.best_rank(nearby.a, nearby.b);
    const Keys middle =
        clamp(to_key(nearby.a.half_value + nearby.b.half_value), a.key + 1, b.key - 1);
    const Keys key = pick(in_void, middle, min(curve.key_at(stepped_rank), b.key - 1));
    const Reals rank = pick(in_void, (a.rank + b.rank) * 0.5, stepped_rank);
    const Keys word = words.child(a, b, rank, Stage::kStepped);
    const Bools by_observing =
        doubtful(window, curve.sparseness()) & ~prices.spans(nearby.a, nearby.b, 2);
    const Keys victim = prices.least_useful(prices.victim_away_from(gap), nearby,
                                            words.unpack(key, word, now_.runs), by_observing);
    const Keys watching = words_around(gap)[0] | words.bits_of(Stage::kWatching);
    replace(pick(moving, victim, gap), gap, pick(by_observing, a.key, key),
            pick(by_observing, watching, word), by_observing);
  }

 private:
  HWY_INLINE Marker<Real> marker(int i) const {
    return words_.unpack(series_.key(i), series_.word(i), now_.runs);
  }

  HWY_INLINE std::array<Keys, 2> words_around(Keys gap) const {
    return around<2, kMarkers, Key>(gap,
                                    [&](int i) HWY_ATTR { return series_.any_word(i, now_.runs); });
  }

  static HWY_INLINE Reals way_through(Keys from, Keys x, Keys to) {
    const auto largest = std::numeric_limits<Real>::max();
    const Reals by_value = min(to_value<Real>(x) - to_value<Real>(from), largest) /
                           clamp(to_value<Real>(to) - to_value<Real>(from),
                                 std::numeric_limits<Real>::denorm_min(), largest);
    const Reals by_key =
        convert<Real>((x >> 1) - (from >> 1)) / convert<Real>(max((to >> 1) - (from >> 1), 1));
    return clamp(Reals(0.5), min(by_value, by_key), max(by_value, by_key));
  }

  // Marker `index` moves onto x, unless it is 0.
  HWY_INLINE void move_onto(Keys x, Keys index) {
    const auto keys =
        around<2, kMarkers, Key>(index + 1, [&](int i) HWY_ATTR { return series_.any_key(i); });
    const auto words = words_around(index + 1);
    const Marker<Real> a = words_.unpack(keys[0], words[0], now_.runs);
    const Marker<Real> b = words_.unpack(keys[1], words[1], now_.runs);
    const Bools tie = x == b.key;
    const Reals share = pick(tie, Reals(tuning::kTieShare), way_through(a.key, x, b.key));
    const Reals rank = a.rank + (b.rank - a.rank) * share;
    const Keys word = words_.child(a, b, rank, Stage::kObserved);
#pragma GCC unroll 31
    for (int i = 1; i <= kMarkers; ++i) {
      const Bools here = index == i;
      series_.key(i) = pick(here, minus(x, tie), series_.key(i));
      series_.word(i) = pick(here, word, series_.word(i));
    }
  }

  HWY_INLINE Bools doubtful(const Window<Real>& gap, Reals sparseness) const {
    const Marker<Real>&a = gap.a, &b = gap.b;
    const Reals slack = ((a.high - a.low) + (b.high - b.low)) / (b.rank - a.rank);
    const Bools beside_atom = (gap.before.key + 1 == a.key) | (b.key + 1 == gap.after.key);
    return Bools::all(now_.runs < tuning::kObserveOnlyBelowRuns) | beside_atom |
           (sparseness > tuning::kSparseGap) |
           (slack * tuning::kSlackDoubt - sparseness > tuning::kDenseGap);
  }

  // Puts a marker in the first gap or the last, in place of the least useful.
  HWY_NOINLINE void add_outer(Bools where, Keys gap, Keys key, Keys word) {
    const Unpacked<Real, kMarkers> list(words_, series_, now_.runs);
    const Prices<Real, kMarkers> prices(now_, list);
    const Keys victim = prices.least_useful(prices.victim_away_from(gap),
                                            prices.neighbourhood(gap, list.window(gap)),
                                            words_.unpack(key, word, now_.runs), Bools::all(false));
    replace(pick(where, victim, gap), gap, key, word, Bools::all(false));
  }

  // Inserts a marker at `gap`, and then drops `victim`, which may be the same one.
  HWY_INLINE void replace(Keys victim, Keys gap, Keys key, Keys word, Bools watching) {
    const Bools changed = victim != gap;
    if (!changed.any()) return;

    // Bit i - 1 is for the marker that ends up as number i. Those with new neighbours settle.
    const Keys newcomer = Keys(1) << minus(gap - 1, victim < gap), hole = Keys(1) << victim - 1;
    Keys settling = newcomer << 1 | newcomer >> 1 | hole | hole >> 1;
    settling = pick(changed, pick(watching, settling & (-newcomer - 1), settling), 0);

    Keys old_key = series_.key(1), old_word = series_.word(1);
    Bools early = gap > 1;
    Keys own_key = pick(early, old_key, key), own_word = pick(early, old_word, word);
#pragma GCC unroll 31
    for (int i = 1; i <= kMarkers; ++i) {
      // Markers i and i + 1, as they are with the newcomer inserted.
      Keys next_key = pick(early, key, old_key), next_word = pick(early, word, old_word);
      if (i < kMarkers) {
        old_key = series_.key(i + 1), old_word = series_.word(i + 1), early = gap > i + 1;
        next_key = pick(early, old_key, next_key), next_word = pick(early, old_word, next_word);
      }
      series_.key(i) = pick(victim > i, own_key, next_key);
      series_.word(i) =
          Words<Real>::settled(settling.has(1 << (i - 1)), pick(victim > i, own_word, next_word));
      own_key = next_key, own_word = next_word;
    }
  }

  const Words<Real>& words_;
  const Moment& now_;
  SeriesVector<Real, kMarkers>& series_;
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
