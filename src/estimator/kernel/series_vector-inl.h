// The state of as many series as fit in a vector.
#if defined(QUORRA_KERNEL_SERIES_VECTOR) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_SERIES_VECTOR
#undef QUORRA_KERNEL_SERIES_VECTOR
#else
#define QUORRA_KERNEL_SERIES_VECTOR
#endif

#include "estimator/kernel/curve-inl.h"
#include "estimator/marker_editor.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

// The same words as BracketedSeries has.
template <class Real, int kMarkers>
struct SeriesVector {
  using Keys = Pack<KeyOf<Real>>;
  static constexpr int kWords = 2 * kMarkers + 2;
  Keys state[kWords];

  HWY_INLINE Keys& min() { return state[0]; }
  HWY_INLINE Keys& max() { return state[1]; }
  // Markers count from 1.
  HWY_INLINE Keys& key(int i) { return state[1 + i]; }
  HWY_INLINE Keys& word(int i) { return state[1 + kMarkers + i]; }

  // The same, and also for marker 0, just below the minimum, and for the maximum above the last.
  HWY_INLINE Keys any_key(int i) { return i <= 0 ? min() - 1 : i > kMarkers ? max() : key(i); }
  HWY_INLINE Keys any_word(int i, Real runs) {
    return i <= 0 ? Keys(0) : i > kMarkers ? Keys(runs) : word(i);
  }

  // `first` is the first word of the vector's first series, in a tile.
  HWY_INLINE void load(const std::byte* first) {
#pragma GCC unroll 32
    for (int i = 0; i < kWords; ++i) state[i] = Keys::load(first + i * sizeof(Real) * kTileCells);
  }
  HWY_INLINE void store(std::byte* first) const {
#pragma GCC unroll 32
    for (int i = 0; i < kWords; ++i) state[i].store(first + i * sizeof(Real) * kTileCells);
  }
};

// For each series, `field(i)` of the kWidth markers round its own `gap`, which is at least 1.
// Beyond the ends of the list, the outermost markers repeat.
template <int kWidth, int kMarkers, class T>
HWY_INLINE std::array<Pack<T>, kWidth> around(Pack<KeyOf<T>> gap, auto field) {
  std::array<Pack<T>, kMarkers + kWidth> entries;
#pragma GCC unroll 35
  for (int i = 0; i < kMarkers + kWidth; ++i) {
    entries[i] = field(std::clamp(i + 1 - kWidth / 2, 0, kMarkers + 1));
  }
  return slice<kWidth, kMarkers + 1, T>(gap - 1, entries);
}

// WordCodec for vectors.
template <class Real>
struct Words {
  using Key = KeyOf<Real>;
  using Keys = Pack<Key>;
  using Reals = Pack<Real>;

  static constexpr Key bits_of(Stage stage) {
    const uint32_t bits = uint32_t(stage) << WordLayout::kStageShift;
    return Key(bits);
  }
  static HWY_INLINE Keys stage(Keys word) { return word & bits_of(Stage::kWatching); }
  static HWY_INLINE Keys settled(Keys::Bools where, Keys word) {
    return pick(where, word & ~bits_of(Stage::kWatching), word);
  }

  HWY_INLINE Reals low(Keys word) const { return convert<Real>(word & codec.layout.low_mask()); }

  HWY_INLINE Reals slack(Keys word) const {
    const Keys code = word >> codec.layout.slack_shift & codec.layout.slack_mask();
    return reinterpret<Real>((code << codec.slack_dropped_bits) +
                             quorra::estimator::to_key(codec.slack_offset)) -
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
    const Keys fraction = truncate(share * layout.fraction_mask() + 0.5);
    return (word & ~(layout.fraction_mask() << layout.fraction_shift)) |
           fraction << layout.fraction_shift;
  }

  HWY_INLINE Keys child(const Marker<Real>& a, const Marker<Real>& b, Reals rank,
                        Stage stage) const {
    const Keys rounded_up = reinterpret<Key>(b.high - a.low + codec.slack_offset) -
                            quorra::estimator::to_key(codec.slack_offset) +
                            ((Key{1} << codec.slack_dropped_bits) - 1);
    const Keys slack_code = rounded_up >> codec.slack_dropped_bits;
    return with_rank(truncate(a.low) | slack_code << codec.layout.slack_shift | bits_of(stage),
                     rank);
  }

  WordCodec<Real> codec;
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
