// The markers of a vector, with their counts as numbers.
#if defined(QUORRA_KERNEL_UNPACKED) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_UNPACKED
#undef QUORRA_KERNEL_UNPACKED
#else
#define QUORRA_KERNEL_UNPACKED
#endif

#include "estimator/kernel/series_vector-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// Marker 0 is just below the minimum, and marker kTop is the maximum.
template <class Real, int kMarkers>
struct Unpacked {
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;
  using Bools = Keys::Bools;
  static constexpr int kTop = kMarkers + 1;
  Marker<Real> markers[kTop + 1];

  HWY_INLINE Unpacked(const Words<Real> words, SeriesVector<Real, kMarkers>& series, Real runs) {
    markers[0] = {series.min() - 1, 0, 0, 0};
    for (int i = 1; i < kTop; ++i) markers[i] = words.unpack(series.key(i), series.word(i), runs);
    markers[kTop] = {series.max(), runs, runs, runs};
  }

  // `gap` is from 1 to kTop.
  HWY_INLINE Window<Real> window(Keys gap) const {
    const auto key = around<4, kMarkers, Key>(gap, [&](int i) HWY_ATTR { return markers[i].key; });
    const auto low = around<4, kMarkers, Real>(gap, [&](int i) HWY_ATTR { return markers[i].low; });
    const auto rank =
        around<4, kMarkers, Real>(gap, [&](int i) HWY_ATTR { return markers[i].rank; });
    const auto high =
        around<4, kMarkers, Real>(gap, [&](int i) HWY_ATTR { return markers[i].high; });
    return {{key[0], low[0], rank[0], high[0]},
            {key[1], low[1], rank[1], high[1]},
            {key[2], low[2], rank[2], high[2]},
            {key[3], low[3], rank[3], high[3]}};
  }

  // MarkerEditor::learn() for a vector. It changes the vector's words too.
  //
  // A newcomer settles its neighbours, so of each pair of markers at most one is young. The sums
  // are a long chain, of which a processor overlaps only a few; in short passes it overlaps all.
  HWY_INLINE void learn(const Words<Real> words, SeriesVector<Real, kMarkers>& series, Real runs) {
    Correction corrections[kTop / 2];
    for (int i = 1; Correction & correction : corrections)
      begin(correction, words, series, i), i += 2;
    for (Correction& correction : corrections) correction.find_margin();
    for (Correction& correction : corrections) correction.correct_rank();
    for (Correction& correction : corrections) correction.correct_word(words);
    Reals floor = 0;
    for (int i = 1; const Correction& correction : corrections) {
      const Reals rank = words.unpack(0, correction.word, runs).rank;
      const Bools first = is_young(words, series.word(i));
      series.word(i) = pick(first, correction.word, unwatched(words, series.word(i)));
      floor = markers[i].rank = max(pick(first, rank, markers[i].rank), floor);
      if (++i == kTop) break;
      series.word(i) = unwatched(words, pick(first, series.word(i), correction.word));
      floor = markers[i].rank = max(pick(first, markers[i].rank, rank), floor);
      ++i;
    }
  }

 private:
  // What the later values say about one marker.
  struct Correction {
    Keys word;
    Reals rank, below, later, earlier, known;
    Reals least, most;  // of the share of the earlier values that lies below it
    Reals learnt;

    HWY_INLINE void find_margin() {
      const Real prior = tuning::kPriorCount;
      const Bools stepped = Words<Real>::stage(word) == Words<Real>::bits_of(Stage::kStepped);
      const Reals tolerance =
          pick(stepped, Reals(tuning::kSteppedTolerance), tuning::kObservedTolerance);
      const Reals seen = below / later;
      const Reals smoothed = (below + prior / 2) / (later + prior);
      const Reals margin = tolerance * sqrt(smoothed * (Reals(1) - smoothed) / (later + prior));
      least = min(seen, smoothed) - margin, most = max(seen, smoothed) + margin;
    }

    HWY_INLINE void correct_rank() {
      learnt = pick(min(later, earlier) > 0,
                    clamp(rank, known + earlier * least, known + earlier * most), rank);
    }

    HWY_INLINE void correct_word(const Words<Real>& words) {
      word = pick(learnt == rank, word, words.with_rank(word, learnt));
    }
  };

  // Stepped or observed: the two bits of the stage differ.
  static HWY_INLINE Bools is_young(const Words<Real>& words, Keys word) {
    return (word + words.bits_of(Stage::kStepped)).has(words.bits_of(Stage::kObserved));
  }

  static HWY_INLINE Keys unwatched(const Words<Real>& words, Keys word) {
    return words.settled(words.stage(word) == words.bits_of(Stage::kWatching), word);
  }

  // For marker i if it is young, and otherwise for the next.
  HWY_INLINE void begin(Correction& correction, const Words<Real>& words,
                        SeriesVector<Real, kMarkers>& series, int i) const {
    const int next = std::min(i + 1, kMarkers);
    const Bools first = is_young(words, series.word(i));
    const Marker<Real> a = pick(first, markers[i - 1], markers[next - 1]);
    const Marker<Real> x = pick(first, markers[i], markers[next]);
    const Marker<Real> b = pick(first, markers[i + 1], markers[next + 1]);
    correction.word = pick(first, series.word(i), series.word(next));
    correction.rank = x.rank;
    correction.below = max(x.low - a.low, 0);
    correction.later = correction.below + max(b.high - x.high, 0);
    correction.earlier =
        pick(is_young(words, correction.word), b.rank - a.rank - correction.later, 0);
    correction.known = a.rank + correction.below;
  }
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
