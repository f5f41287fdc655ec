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

  // The watching marker, or 0.
  static HWY_INLINE Keys watcher(SeriesVector<Real, kMarkers>& series) {
    Keys found = 0;
#pragma GCC unroll 31
    for (int i = 1; i <= kMarkers; ++i) {
      const Keys stage = Words<Real>::stage(series.word(i));
      found = pick(stage == Words<Real>::bits_of(Stage::kWatching), Keys(i), found);
    }
    return found;
  }

  // `lane` is the vector's first cell in the tile.
  HWY_INLINE void admit(const Escapes<Key, kTileCells>& escapes, size_t lane) {
    const auto count = [&](Escape kind) HWY_ATTR { return Keys::load(&escapes.count[kind][lane]); };
    const auto key = [&](Escape kind) HWY_ATTR { return Keys::load(&escapes.key[kind][lane]); };
    const Keys min = series_.min(), max = series_.max();
    const Bools below = count(kBelowMin) > 0, above = count(kAboveMax) > 0;
    series_.min() = pick(below, key(kBelowMin), min);
    series_.max() = pick(above, key(kAboveMax), max);
    if (const Bools observed = count(kWatched) > 0; observed.any()) {
      const Keys under = Keys::load(&escapes.under_observed[lane]);
      const Keys ties = Keys::load(&escapes.ties[kWatched][lane]);
      move_onto(pick(observed, watcher(series_), 0), key(kWatched), convert<Real>(under),
                convert<Real>(ties), convert<Real>(count(kWatched) - 1 - under - ties));
    }

    const Marker<Real> lowest = marker(1);
    const Bools keep_min = below & ((lowest.rank > now_.heavy_bottom) | (lowest.key == min));
    if (const Bools where = keep_min | (~below & (count(kAtMin) > 0)); where.any()) {
      const Reals ties = convert<Real>(count(kAtMin));
      const Keys atom = words_.child({min, ties, ties, ties}, lowest, ties + 1, Stage::kObserved);
      insert(where, 1, minus(min, keep_min), pick(keep_min, count(kBelowMin), atom));
    }
    add_exact<kBelowMin>(escapes, lane, below);
    const Marker<Real> highest = marker(kMarkers);
    const Bools isolated = highest.key >= max - 1;
    const Bools keep_max = above & ((Reals(now_.runs) - highest.rank > now_.heavy_top) | isolated);
    if (const Bools where = keep_max | (~(above | isolated) & (count(kAtMax) > 0)); where.any()) {
      const Reals rest = Reals(now_.runs) - convert<Real>(count(kAtMax));
      const Keys atom = words_.child(highest, {max, rest, rest, rest}, rest - 1, Stage::kObserved);
      insert(where, kTop, minus(max, ~keep_max),
             pick(keep_max, Keys(now_.runs) - count(kAboveMax), atom));
    }
    add_exact<kAboveMax>(escapes, lane, above);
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
  // Beside the waypoint, and beside a new extreme that is an atom.
  template <Escape kSide>
  HWY_INLINE void add_exact(const Escapes<Key, kTileCells>& escapes, size_t lane, Bools escaped) {
    const auto add = [&](Bools where, Keys key, Keys beyond) HWY_ATTR {
      if (!where.any()) return;
      kSide == kBelowMin ? insert(where, 1, key, pick(where, beyond, 0))
                         : insert(where, kTop, key, Keys(now_.runs) - pick(where, beyond, 0));
    };
    const Keys passed = Keys::load(&escapes.from_waypoint[kSide][lane]);
    const Keys ties = Keys::load(&escapes.ties[kSide][lane]);
    add(escaped & (passed > 1),
        Keys::load(&escapes.waypoint[kSide][lane]) - Key{kSide == kBelowMin}, passed - 1);
    add(escaped & (ties > 0), Keys::load(&escapes.key[kSide][lane]) - Key{kSide == kAboveMax},
        ties + 1);
  }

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
  HWY_NOINLINE void move_onto(Keys index, Keys x, Reals under, Reals ties, Reals over) {
    const auto keys =
        around<2, kMarkers, Key>(index + 1, [&](int i) HWY_ATTR { return series_.any_key(i); });
    const auto words = words_around(index + 1);
    const Marker<Real> a = words_.unpack(keys[0], words[0], now_.runs);
    const Marker<Real> b = words_.unpack(keys[1], words[1], now_.runs);
    const auto word = [&](Reals below, Reals above, Reals share) HWY_ATTR {
      const Reals from = a.rank + below, to = b.rank - above;
      return words_.child({a.key, a.low + below, from, a.high}, {b.key, b.low, to, b.high - above},
                          from + (to - from) * share, Stage::kObserved);
    };
    const Bools tie = x == b.key;
    const Bools atom = (index > 0) & ~tie & (ties > 0) & (x - 1 != a.key);
    const Reals seen = under + ties + over + 1;
    const Reals share = pick(atom, (seen - over) / seen, way_through(a.key, x, b.key));
    const Keys moved = word(pick(tie, under, under + ties), pick(tie, ties, over),
                            pick(tie, Reals(tuning::kTieShare), share));
#pragma GCC unroll 31
    for (int i = 1; i <= kMarkers; ++i) {
      const Bools here = index == i;
      series_.key(i) = pick(here, minus(x, tie), series_.key(i));
      series_.word(i) = pick(here, moved, series_.word(i));
    }
    if (atom.any()) insert(atom, max(index, 1), x - 1, word(under, ties + over, under / seen));
  }

  HWY_INLINE Bools doubtful(const Window<Real>& gap, Reals sparseness) const {
    const Marker<Real>&a = gap.a, &b = gap.b;
    const Reals slack = ((a.high - a.low) + (b.high - b.low)) / (b.rank - a.rank);
    const Bools beside_atom = (gap.before.key + 1 == a.key) | (b.key + 1 == gap.after.key);
    return Bools::all(now_.runs < tuning::kObserveOnlyBelowRuns) | beside_atom |
           (sparseness > tuning::kSparseGap) |
           (slack * tuning::kSlackDoubt - sparseness > tuning::kDenseGap);
  }

  // Puts a marker in the gap, in place of the least useful.
  HWY_NOINLINE void insert(Bools where, Keys gap, Keys key, Keys word) {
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
