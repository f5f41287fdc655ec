// lineup.h for a vector of series: escapes and moves. The reasons for each rule are given there.
#if defined(QUORRA_KERNEL_LINEUP) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_LINEUP
#undef QUORRA_KERNEL_LINEUP
#else
#define QUORRA_KERNEL_LINEUP
#endif

#include "estimator/kernel/strip-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::HWY_NAMESPACE {

template <class Real, int kMarkers>
class Lineup {
 public:
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;
  using Bools = Keys::Bools;
  using Moment = Rules<Real>::Moment;
  static constexpr int kTop = kMarkers + 1;

  HWY_INLINE Lineup(const Words<Real>& words, const Moment& now, Strip<Real, kMarkers>& strip)
      : words_(words), now_(now), strip_(strip) {}

  // The values `x` have been counted. `watcher` is the watching marker below each, or 0.
  HWY_NOINLINE void escape(Bools escaped, Keys x, Keys watcher) {
    const Keys min = strip_.min(), max = strip_.max();
    const Bools below = escaped & (x < min), above = escaped & (x > max);
    const Bools inside = escaped & ~(below | above);
    const Bools witnessed = inside & (watcher > 0), tied = inside & ~witnessed;
    if (witnessed.any()) witness(witnessed, x, watcher);
    strip_.min() = pick(below, x, min);
    strip_.max() = pick(above, x, max);

    const Marker<Real> lowest = marker(1), highest = marker(kMarkers);
    const Bools keep_min = below & ((lowest.rank > now_.heavy_bottom) | (lowest.key == min));
    const Bools keep_max =
        above & ((Reals(now_.runs) - highest.rank > now_.heavy_top) | (highest.key >= max - 1));
    if (!(keep_min | keep_max | tied).any()) return;

    const Bools at_bottom = keep_min | (tied & (x == min));
    const Marker<Real> a = pick(at_bottom, {min, 0, 0, 0}, highest);
    const Marker<Real> b = pick(at_bottom, lowest, {max, now_.runs, now_.runs, now_.runs});
    const Keys fence =
        words_.child(a, b, pick(at_bottom, Reals(2), now_.runs - 2), Stage::kWitnessed);
    const Keys exact = pick(at_bottom, Keys(1), now_.runs - 1);
    const Keys key = pick(at_bottom, minus(min, ~tied), minus(max, tied));
    const Unpacked<Real, kMarkers> list(words_, strip_, now_.runs);
    const Priced priced(*this, list);
    replace(priced, keep_min | keep_max | tied, pick(at_bottom, Keys(1), kTop), key,
            pick(tied, fence, exact), Bools::all(false));
  }

  HWY_NOINLINE void move() {
    Unpacked<Real, kMarkers> list(words_, strip_, now_.runs);
    list.learn(words_, strip_, now_.runs);
    const Priced priced(*this, list);
    const Keys gap = priced.costliest_gap();
    const Bools moving = gap > 0;
    if (!moving.any()) return;

    const Window<Real> window = list.window(gap);
    const Marker<Real>&a = window.a, &b = window.b;
    const Post left = post(a), right = post(b);
    const Bools in_void = priced.spans(left, right, 1);
    const Curve<Real> curve(window);
    const Reals stepped_rank = best_rank(left, right);
    const Keys key =
        pick(in_void, clamp(to_key(left.half_value + right.half_value), a.key + 1, b.key - 1),
             min(curve.key_at(stepped_rank), b.key - 1));
    const Reals rank = pick(in_void, (a.rank + b.rank) * 0.5, stepped_rank);
    const Bools by_witness = doubtful(window, curve.sparseness()) & ~priced.spans(left, right, 2);
    replace(priced, moving, gap, key, words_.child(a, b, rank, Stage::kStepped), by_witness);
  }

 private:
  // A marker, with what the costs of the gaps beside it need.
  struct Post {
    Marker<Real> marker;
    Reals demand, half_value;
  };

  static HWY_INLINE Post pick_post(Bools where, const Post& yes, const Post& no) {
    return {pick(where, yes.marker, no.marker), pick(where, yes.demand, no.demand),
            pick(where, yes.half_value, no.half_value)};
  }

  struct Priced {
    Post posts[kTop + 1];
    Reals value_range;
    Keys key_range;
    Real runs, per_run;

    HWY_INLINE Priced(const Lineup& lineup, const Unpacked<Real, kMarkers>& list)
        : runs(lineup.now_.runs), per_run(lineup.now_.per_run) {
      for (int i = 1; i < kTop; ++i) posts[i] = lineup.post(list.markers[i]);
      for (const int i : {0, kTop}) {
        posts[i] = {list.markers[i], lineup.now_.demand(i == 0 ? 0 : runs),
                    to_value<Real>(list.markers[i].key) * 0.5};
      }
      value_range = posts[kTop].half_value - posts[0].half_value;
      key_range = (posts[kTop].marker.key >> 1) - (posts[0].marker.key >> 1);
    }

    HWY_INLINE Bools spans(const Post& a, const Post& b, int halvings) const {
      return (b.half_value - a.half_value > value_range * (1.0 / (1 << halvings))) &
             ((b.marker.key >> 1) - (a.marker.key >> 1) > key_range >> halvings);
    }

    HWY_INLINE Reals cost(const Post& from, const Post& to) const {
      const Marker<Real>&a = from.marker, &b = to.marker;
      const Reals mass = b.rank - a.rank, width = b.high - a.low, share = width * per_run;
      const Reals harm =
          mass + (width - mass) * tuning::kSlackCost + share * share * tuning::kWidthCost * width;
      Reals cost = (to.demand - from.demand) * harm;
      cost = pick((a.rank == 0) | (b.rank == runs), cost * tuning::kOuterGapCost, cost);
      cost = pick(spans(from, to, 1), cost + Real(tuning::kVoidCost) * runs, cost);
      return pick(is_open(a, b), cost, 0);
    }

    HWY_INLINE Keys costliest_gap() const {
      Keys gap = 0;
      Reals most = 0;
      for (int j = 1; j <= kTop; ++j) {
        const Post &a = posts[j - 1], &b = posts[j];
        const Reals gap_cost = cost(a, b);
        const Bools best =
            ((b.marker.rank - a.marker.rank >= 2) | spans(a, b, 1)) & (gap_cost > most);
        most = pick(best, gap_cost, most);
        gap = pick(best, Keys(j), gap);
      }
      return gap;
    }

    // Among the markers as they would be numbered with `newcomer` inserted at `gap`.
    HWY_INLINE Keys least_useful(Keys gap, const Post& newcomer, Keys watch) const {
      const Keys min = posts[0].marker.key + 1, max = posts[kTop].marker.key;
      Keys victim = 0;
      Reals least = std::numeric_limits<Real>::max();
      Post a = posts[0], x = pick_post(gap == 1, newcomer, posts[1]);
      Reals left = cost(a, x);
      for (int i = 1; i <= kTop; ++i) {
        const Post b = pick_post(gap == i + 1, newcomer,
                                 pick_post(gap > i, posts[std::min(i + 1, kTop)], posts[i]));
        const Reals right = cost(x, b);
        const Keys key = x.marker.key;
        const Bools copy = (key == a.marker.key) | (key == max);
        const Bools stays = (key == min) | (key == max - 1) | (abs(watch - i) == 1);
        const Reals loss =
            pick(copy, Reals(std::numeric_limits<Real>::lowest()), cost(a, b) - left - right);
        const Bools best = (copy | ~stays) & (loss < least);
        least = pick(best, loss, least);
        victim = pick(best, Keys(i), victim);
        a = x, x = b, left = right;
      }
      return victim;
    }
  };

  HWY_INLINE Marker<Real> marker(int i) const {
    return words_.unpack(strip_.key(i), strip_.word(i), now_.runs);
  }

  HWY_INLINE Reals demand(Reals rank) const {
    const Keys bin = convert<Key>(rank * now_.demand_scale + 0.5);
    return hn::GatherIndex(kTag<Real>, now_.demand_table, bin.v);
  }

  HWY_INLINE Post post(const Marker<Real>& marker) const {
    return {marker, demand(marker.rank), to_value<Real>(marker.key) * 0.5};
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

  HWY_INLINE void witness(Bools where, Keys x, Keys watcher) {
    Keys a_key = 0, a_word = 0, b_key = strip_.max(), b_word = now_.runs;
#pragma GCC unroll 31
    for (int i = 1; i <= kMarkers; ++i) {
      a_key = pick(watcher == i, strip_.key(i), a_key);
      a_word = pick(watcher == i, strip_.word(i), a_word);
      if (i == kMarkers) break;
      b_key = pick(watcher == i, strip_.key(i + 1), b_key);
      b_word = pick(watcher == i, strip_.word(i + 1), b_word);
    }
    const Marker<Real> a = words_.unpack(a_key, a_word, now_.runs);
    const Marker<Real> b = words_.unpack(b_key, b_word, now_.runs);
    const Bools tie = x == b_key;
    const Reals share = pick(tie, Reals(tuning::kTieShare), way_through(a.key, x, b.key));
    const Reals rank = a.rank + (b.rank - a.rank) * share;
    const Keys word = words_.child(a, b, rank, Stage::kWitnessed);
    const Keys index = pick(where, watcher, 0);
    for (int i = 1; i <= kMarkers; ++i) {
      strip_.key(i) = pick(index == i, minus(x, tie), strip_.key(i));
      strip_.word(i) = pick(index == i, word, strip_.word(i));
    }
  }

  HWY_INLINE Reals best_rank(const Post& a, const Post& b) const {
    const Reals from = a.marker.rank, to = b.marker.rank;
    Reals best = 0, least = std::numeric_limits<Real>::max();
    for (int eighths = 1; eighths < 8; ++eighths) {
      const Reals rank = from + (to - from) * (Real(eighths) / 8);
      const Reals middle = demand(rank);
      const Reals total = (middle - a.demand) * (rank - from) + (b.demand - middle) * (to - rank);
      best = pick(total < least, rank, best);
      least = min(total, least);
    }
    return best;
  }

  HWY_INLINE Bools doubtful(const Window<Real>& gap, Reals sparseness) const {
    const Marker<Real>&a = gap.a, &b = gap.b;
    const Reals slack = ((a.high - a.low) + (b.high - b.low)) / (b.rank - a.rank);
    const Bools beside_atom = (gap.before.key + 1 == a.key) | (b.key + 1 == gap.after.key);
    return Bools::all(now_.runs < tuning::kWitnessOnlyBelowRuns) | beside_atom |
           (sparseness > tuning::kSparseGap) |
           (slack * tuning::kSlackDoubt - sparseness > tuning::kDenseGap);
  }

  // Inserts a marker at `gap` and drops the least useful one.
  HWY_INLINE void replace(const Priced& priced, Bools where, Keys gap, Keys key, Keys word,
                          Bools by_witness) {
    const Post newcomer = post(words_.unpack(key, word, now_.runs));
    const Keys victim = priced.least_useful(gap, newcomer, pick(by_witness, gap, -2));
    const Bools changed = where & (victim != gap);
    if (!changed.any()) return;

    // One pass numbers the markers with the newcomer among them, and then closes the victim's
    // place.
    Keys old_key = strip_.min() - 1, old_word = 0, last_key = 0, last_word = 0;
    for (int i = 1; i <= kTop; ++i) {
      const Keys own_key = strip_.key(std::min(i, kMarkers)),
                 own_word = strip_.word(std::min(i, kMarkers));
      const Bools watching = by_witness & (gap == i);
      const Keys next_key = pick(gap > i, own_key, pick((gap == i) & ~by_witness, key, old_key));
      const Keys next_word =
          pick(watching, old_word | words_.bits_of(Stage::kWatching),
               words_.settled((abs(gap - i) == 1) | (abs(victim - i) == 1),
                              pick(gap == i, word, pick(gap > i, own_word, old_word))));
      if (i > 1) {
        strip_.key(i - 1) = pick(changed, pick(victim < i, next_key, last_key), old_key);
        strip_.word(i - 1) = pick(changed, pick(victim < i, next_word, last_word), old_word);
      }
      old_key = own_key, old_word = own_word, last_key = next_key, last_word = next_word;
    }
  }

  const Words<Real> words_;
  const Moment now_;
  Strip<Real, kMarkers>& strip_;
};

}  // namespace quorra::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
