// The stated error for a whole slab. Highway compiles this file once for each instruction set, and
// picks the best at run time. Every one gives the bits of series.h, whose rounds and readings it
// shares: flattening them into its own functions turns their loops into vector code.
#include "estimator/sketch.h"

#include "estimator/stated/series.h"

// As in vector_sketch.cpp.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/stated/sketch.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "estimator/stated/classifier-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::stated::HWY_NAMESPACE {
namespace {

// It takes long to compile, and the one-lane build gains nothing by it.
#undef QUORRA_FLATTEN
#if HWY_TARGET == HWY_SCALAR || HWY_TARGET == HWY_EMU128
#define QUORRA_FLATTEN
#else
#define QUORRA_FLATTEN HWY_FLATTEN
#endif

template <class Real, class Word>
class SlabReader final : public SketchReader<Real> {
 public:
  SlabReader(const Promise& promise, std::span<const KeyOf<Real>> thresholds,
             const SketchState& state)
      : tally_(state), reader_(promise, thresholds, state.runs()) {}

  void read(size_t first, size_t stride, size_t count, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) override {
    for (size_t lane = 0; lane < count; ++lane) {
      tally_.seek(first + lane * stride);
      const auto [markers, escapes] = tally_.unpack(first + lane * stride);
      reader_.open(markers, escapes);
      for (size_t i = 0; i < plans.size(); ++i) {
        const Reading<Real> reading = reader_.read(plans[i]);
        for (size_t plane = 0; plane < kPlanes; ++plane) readings[i][plane][lane] = reading[plane];
      }
    }
  }

 private:
  BlockTally<Real, Word> tally_;
  Reader<Real> reader_;
};

template <class Real, class Word>
class StatedSketch final : public Sketch<Real> {
 public:
  explicit StatedSketch(const EstimatorSpec& spec)
      : promise_(spec), thresholds_(threshold_keys<Real>(spec)) {}

  uint32_t max_runs() const override { return promise_.max_runs(); }
  size_t bytes_per_series() const override { return promise_.bytes_per_series(sizeof(Real)); }
  uint32_t warm_up() const override { return promise_.longest_warm_up(); }
  size_t runs_at_once() const override { return kTileCells; }
  uint32_t next_round(uint32_t step, uint32_t runs) const override {
    return promise_.next_round(step, runs);
  }

  void classify(const SketchState& state, std::span<const std::byte* const> values,
                std::span<Bytes> codes, Bytes& notes) const override {
    Classifier<Real, Word>(promise_, state, notes).classify(values, codes);
  }

  bool confirm(const SketchState& state, ByteView codes,
               const std::function<const std::byte*()>& values, Bytes& notes,
               Bytes& amended) const override {
    return Classifier<Real, Word>(promise_, state, notes).confirm(codes, values, amended);
  }

  Settled settle(const SketchState& state) const override {
    return state.runs() == next_round(state.slab.step, state.settled.runs) ? hold_round(state)
                                                                           : catch_up(state);
  }

  void check(const Slab& slab, const Settled& settled) const override {
    const auto require = [](bool holds) {
      if (!holds) throw CorruptData("a slab's markers or escapes do not fit together");
    };
    const bool warming_up = settled.runs < next_round(slab.step, 0);
    const size_t keys = settled.counts.size() / sizeof(Word);
    require(settled.keys.size() ==
            (warming_up ? 0 : (Stored::first_key(slab.cells) + keys) * sizeof(Key)));
    require(settled.counts.size() % sizeof(Word) == 0 && settled.escapes.size() % sizeof(Key) == 0);
    const auto finite = [](Key key) {
      return key >= -kLargestKey<Real> && key <= kLargestKey<Real>;
    };
    const Stored stored(slab.cells, settled);
    std::span<const Key> escapes = stored.escapes;
    size_t first = 0;
    for (size_t cell = 0; cell < slab.cells; first += stored.size(cell++)) {
      size_t uncounted = settled.runs;
      if (!warming_up) {
        const size_t size = stored.sizes[cell];
        require(size > 0 && size <= keys - first && size <= std::numeric_limits<Code>::max() / 2);
        const auto own = stored.keys.subspan(first, size);
        require(std::ranges::is_sorted(own) && finite(own.front()) && finite(own.back()));
        uncounted -= Counts<Word>::up_to(stored.words[first + size - 1]);
      }
      if (escapes.size() >= 2 && size_t(escapes[0]) == cell) {
        const size_t count = escapes[1];
        require(count <= std::min(uncounted, escapes.size() - 2));
        require(std::ranges::all_of(escapes.subspan(2, count), finite));
        uncounted -= count, escapes = escapes.subspan(2 + count);
      }
      require(warming_up || uncounted == 0);
    }
    require(first == keys && escapes.empty());
  }

  uint64_t overflowed_series(const Slab& slab, const Settled& settled) const override {
    return std::ranges::count_if(Stored(slab.cells, settled).sizes,
                                 [&](Code size) { return size > promise_.slots(); });
  }

  std::unique_ptr<SketchReader<Real>> reader(const SketchState& state) const override {
    return std::make_unique<SlabReader<Real, Word>>(promise_, thresholds_, state);
  }

 private:
  using Key = KeyOf<Real>;
  using Code = CodeOf<Word>;
  using Stored = StoredSlab<Real, Word>;

  Settled catch_up(const SketchState& state) const {
    BlockTally<Real, Word> tally(state);
    BufferBuilder<Word> words(tally.stored.words.size());
    BufferBuilder<Key> escapes(2 * tally.stored.escapes.size());
    for (size_t cell = 0; cell < state.slab.cells; ++cell) {
      tally.seek(cell);
      if (cell % kBlockCells == 0)
        std::ranges::copy(tally.words(), words.extend(tally.words().size()));
      const std::span<const Key> own = tally.escapes(cell);
      if (own.empty()) continue;
      Key* const entry = escapes.extend(2 + own.size());
      entry[0] = cell, entry[1] = own.size();
      std::ranges::copy(own, entry + 2);
    }
    return {.keys = state.settled.keys, .counts = words.finish(), .escapes = escapes.finish()};
  }

  QUORRA_FLATTEN Settled hold_round(const SketchState& state) const {
    BlockTally<Real, Word> tally(state);
    Round<Real> round(promise_, thresholds_, state.runs());
    const size_t cells = state.slab.cells, first_key = Stored::first_key(cells);
    const size_t expected = tally.stored.is_warming_up() ? cells * promise_.slots()
                                                         : tally.stored.keys.size() * 51 / 50;
    BufferBuilder<Key> keys(first_key + expected);
    BufferBuilder<Word> words(expected);
    std::fill_n(keys.extend(first_key), first_key, 0);
    for (size_t cell = 0; cell < cells; ++cell) {
      tally.seek(cell);
      const auto [markers, escapes] = tally.unpack(cell);
      const Markers<Real>& after = round.hold(markers, escapes);
      QUORRA_CHECK(after.size > 0 && size_t(after.size) <= std::numeric_limits<Code>::max() / 2);
      std::copy_n(after.key.data(), after.size, keys.extend(after.size));
      after.pack(words.extend(after.size));
      store<Code>(after.size, reinterpret_cast<std::byte*>(keys.data()) + cell * sizeof(Code));
    }
    return {.keys = keys.finish(), .counts = words.finish()};
  }

  Promise promise_;
  std::vector<Key> thresholds_;
};

template <class Real>
std::unique_ptr<const Sketch<Real>> make(const EstimatorSpec& spec) {
  if (has_wide_counts(spec.stated)) return std::make_unique<StatedSketch<Real, uint64_t>>(spec);
  return std::make_unique<StatedSketch<Real, uint32_t>>(spec);
}

[[maybe_unused]] auto make_float32(const EstimatorSpec& spec) { return make<float>(spec); }
[[maybe_unused]] auto make_float64(const EstimatorSpec& spec) { return make<double>(spec); }

}  // namespace
}  // namespace quorra::estimator::stated::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::estimator {
namespace stated {
HWY_EXPORT(make_float32);
HWY_EXPORT(make_float64);
}  // namespace stated

template <>
std::unique_ptr<const Sketch<float>> make_stated_sketch(const EstimatorSpec& spec) {
  using namespace stated;
  return HWY_DYNAMIC_DISPATCH(make_float32)(spec);
}

template <>
std::unique_ptr<const Sketch<double>> make_stated_sketch(const EstimatorSpec& spec) {
  using namespace stated;
  return HWY_DYNAMIC_DISPATCH(make_float64)(spec);
}

}  // namespace quorra::estimator
#endif
