// The state of as many series as fit in a vector, and its unpacked form.
#if defined(QUORRA_KERNEL_STRIP) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_STRIP
#undef QUORRA_KERNEL_STRIP
#else
#define QUORRA_KERNEL_STRIP
#endif

#include "estimator/kernel/curve-inl.h"
#include "estimator/lineup.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::HWY_NAMESPACE {

// The same words as BracketedSeries has.
template <class Real, int kMarkers>
struct Strip {
  using Keys = Pack<KeyOf<Real>>;
  static constexpr int kWords = 2 * kMarkers + 2;
  Keys state[kWords];

  HWY_INLINE Keys& min() { return state[0]; }
  HWY_INLINE Keys& max() { return state[1]; }
  // Markers count from 1.
  HWY_INLINE Keys& key(int i) { return state[1 + i]; }
  HWY_INLINE Keys& word(int i) { return state[1 + kMarkers + i]; }

  // `first` is the first word of the strip's first series, in a tile.
  HWY_INLINE void load(const std::byte* first) {
#pragma GCC unroll 32
    for (int i = 0; i < kWords; ++i) state[i] = Keys::load(first + i * kTileCells * sizeof(Real));
  }
};

// WordCodec for vectors.
template <class Real>
struct Words {
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;

  static constexpr Key bits_of(Stage stage) {
    return Key(uint32_t(stage) << WordLayout::kStageShift);
  }
  static HWY_INLINE Keys stage(Keys word) { return word & bits_of(Stage::kWatching); }
  static HWY_INLINE Keys settled(Keys::Bools where, Keys word) {
    return pick(where, word & ~bits_of(Stage::kWatching), word);
  }

  HWY_INLINE Reals low(Keys word) const { return convert<Real>(word & codec.layout.low_mask()); }

  HWY_INLINE Reals slack(Keys word) const {
    const Keys code = word >> codec.layout.slack_shift & codec.layout.slack_mask();
    return reinterpret<Real>((code << codec.slack_dropped_bits) +
                             quorra::to_key(codec.slack_offset)) -
           codec.slack_offset;
  }

  HWY_INLINE Marker<Real> unpack(Keys key, Keys word, Real runs) const {
    const Reals fraction =
        convert<Real>(word >> codec.layout.fraction_shift & codec.layout.fraction_mask());
    const Reals high = min(low(word) + slack(word), runs);
    return {key, low(word), min(low(word) + slack(word) * (fraction * codec.per_fraction), high),
            high};
  }

  HWY_INLINE Keys with_rank(Keys word, Reals rank) const {
    const WordLayout& layout = codec.layout;
    const Reals share = clamp((rank - low(word)) / max(slack(word), 1), 0, 1);
    const Keys fraction = convert<Key>(share * layout.fraction_mask() + 0.5);
    return (word & ~(layout.fraction_mask() << layout.fraction_shift)) |
           fraction << layout.fraction_shift;
  }

  HWY_INLINE Keys child(const Marker<Real>& a, const Marker<Real>& b, Reals rank,
                        Stage stage) const {
    const Keys rounded_up = reinterpret<Key>(b.high - a.low + codec.slack_offset) -
                            quorra::to_key(codec.slack_offset) +
                            ((Key{1} << codec.slack_dropped_bits) - 1);
    const Keys slack_code = rounded_up >> codec.slack_dropped_bits;
    return with_rank(convert<Key>(a.low) | slack_code << codec.layout.slack_shift | bits_of(stage),
                     rank);
  }

  WordCodec<Real> codec;
};

// Marker 0 is just below the minimum, and marker kTop is the maximum.
template <class Real, int kMarkers>
struct Unpacked {
  using Keys = Pack<KeyOf<Real>>;
  using Reals = Pack<Real>;
  using Bools = Keys::Bools;
  static constexpr int kTop = kMarkers + 1;
  Marker<Real> markers[kTop + 1];

  HWY_INLINE Unpacked(const Words<Real> words, Strip<Real, kMarkers>& strip, Real runs) {
    markers[0] = {strip.min() - 1, 0, 0, 0};
    for (int i = 1; i < kTop; ++i) markers[i] = words.unpack(strip.key(i), strip.word(i), runs);
    markers[kTop] = {strip.max(), runs, runs, runs};
  }

  HWY_INLINE Window<Real> window(Keys gap) const {
    Window<Real> window{markers[0], markers[0], markers[0], markers[1]};
#pragma GCC unroll 34
    for (int j = 1; j <= kTop + 1; ++j) {
      const Bools here = gap == j;
      window = {pick(here, markers[std::max(j - 2, 0)], window.before),
                pick(here, markers[j - 1], window.a),
                pick(here, markers[std::min(j, kTop)], window.b),
                pick(here, markers[std::min(j + 1, kTop)], window.after)};
    }
    return window;
  }

  // Lineup::learn(). It changes the strip's words too.
  HWY_INLINE void learn(const Words<Real> words, Strip<Real, kMarkers>& strip, Real runs) {
    for (int i = 1; i < kTop; ++i) {
      Keys& word = strip.word(i);
      word = words.settled(words.stage(word) == words.bits_of(Stage::kWatching), word);
      const Bools stepped = words.stage(word) == words.bits_of(Stage::kStepped);
      const Bools young = words.stage(word) != 0;
      const Reals tolerance =
          pick(stepped, Reals(tuning::kSteppedTolerance), tuning::kWitnessedTolerance);
      const Reals rank = learnt_rank(markers[i - 1], markers[i], markers[i + 1], tolerance);
      word = pick(young & (rank != markers[i].rank), words.with_rank(word, rank), word);
    }
    for (int i = 1; i < kTop; ++i) {
      markers[i].rank =
          max(words.unpack(strip.key(i), strip.word(i), runs).rank, markers[i - 1].rank);
    }
  }

 private:
  static HWY_INLINE Reals learnt_rank(const Marker<Real>& a, const Marker<Real>& x,
                                      const Marker<Real>& b, Reals tolerance) {
    const Reals below = max(x.low - a.low, 0);
    const Reals later = below + max(b.high - x.high, 0);
    const Reals earlier = b.rank - a.rank - later;
    const Real prior = tuning::kPriorCount;
    const Reals seen = below / later;
    const Reals smoothed = (below + prior / 2) / (later + prior);
    const Reals margin = tolerance * sqrt(smoothed * (Reals(1) - smoothed) / (later + prior));
    const Reals known = a.rank + below;
    const Reals rank = clamp(x.rank, known + earlier * (min(seen, smoothed) - margin),
                             known + earlier * (max(seen, smoothed) + margin));
    return pick((later > 0) & (earlier > 0), rank, x.rank);
  }
};

}  // namespace quorra::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
