// The stated error for a whole slab. Highway compiles this file once for each instruction set, and
// picks the best at run time. Every one gives the bits of series.h.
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
#include "estimator/stated/read-inl.h"
#include "estimator/stated/round-inl.h"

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
      : tally_(state),
        percentiles_(promise, state.runs()),
        reader_(promise, thresholds, state.runs()) {}

  void read(size_t first, size_t stride, size_t count, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) override {
    const Batch batch = admitted(first, stride, count);
    bool opened = false;
    for (size_t i = 0; i < plans.size(); ++i) {
      if (plans[i].kind != Statistic::Kind::kPercentile) continue;
      if (!std::exchange(opened, true)) percentiles_.open(batch);
      percentiles_.read(plans[i], readings[i]);
    }
    for (size_t lane = 0; lane < count; ++lane) {
      read_others({batch.keys + batch.start[lane], batch.words + batch.start[lane],
                   size_t(batch.size[lane])},
                  plans, readings, lane);
    }
  }

 private:
  using Key = KeyOf<Real>;
  using Batch = PercentileReader<Real, Word>::Batch;

  // The lanes beyond `count` repeat the last series.
  HWY_INLINE Batch admitted(size_t first, size_t stride, size_t count) {
    Batch batch;
    size_t end = 2, tallest = 0;
    for (size_t lane = 0; lane < count; ++lane) {
      const size_t cell = first + lane * stride;
      tally_.seek(cell);
      const MarkerView<Real, Word> old = tally_.markers(cell);
      const std::span<const Key> escapes = tally_.sorted_escapes(cell);
      tallest = std::max(tallest, old.size + escapes.size());
      const size_t room = end + 2 * tallest + kStretch;
      const MarkerCursor<Key, Word> start{at_least(keys_, room) + end,
                                          at_least(words_, room) + end};
      batch.start[lane] = end, batch.size[lane] = admit(old, escapes, start).key - start.key;
      end += batch.size[lane];
    }
    std::fill(batch.start.begin() + count, batch.start.end(), batch.start[count - 1]);
    std::fill(batch.size.begin() + count, batch.size.end(), batch.size[count - 1]);
    batch.keys = keys_.data(), batch.words = words_.data();
    return batch;
  }

  // Flattening turns the loops of reading.h into vector code.
  QUORRA_FLATTEN void read_others(MarkerView<Real, Word> markers,
                                  std::span<const StatisticPlan<Real>> plans,
                                  TileReading<Real>* readings, size_t lane) {
    bool opened = false;
    for (size_t i = 0; i < plans.size(); ++i) {
      const Statistic::Kind kind = plans[i].kind;
      if (kind == Statistic::Kind::kPercentile) continue;
      const bool lowest = kind == Statistic::Kind::kMinimum;
      const bool extreme = lowest || kind == Statistic::Kind::kMaximum;
      if (!extreme && !std::exchange(opened, true)) reader_.open(markers);
      const Reading<Real> reading =
          extreme ? exact_reading<Real>(markers.key[lowest ? 0 : markers.size - 1])
                  : reader_.read(plans[i]);
      for (size_t plane = 0; plane < kPlanes; ++plane) readings[i][plane][lane] = reading[plane];
    }
  }

  std::vector<Key> keys_;
  std::vector<Word> words_;
  BlockTally<Real, Word> tally_;
  PercentileReader<Real, Word> percentiles_;
  Reader<Real> reader_;
};

template <class Real, class Word>
class StatedSketch final : public Sketch<Real> {
 public:
  explicit StatedSketch(const EstimatorSpec& spec)
      : promise_(spec), thresholds_(threshold_keys<Real>(spec)) {}

  uint32_t max_runs() const override { return promise_.max_runs(); }
  size_t bytes_per_series() const override { return bytes_per_series_after(0); }
  size_t bytes_per_series_after(uint32_t runs) const override {
    return promise_.bytes_per_series(sizeof(Real), runs);
  }
  bool settles_in_warm_up() const override { return false; }
  uint32_t next_round(uint32_t step, uint32_t runs) const override {
    return promise_.next_round(step, runs);
  }

  void classify(const SketchState& state, std::span<const std::byte* const> values,
                std::span<Bytes> codes, std::any& notes) const override {
    const std::span sizes = Stored(state.slab.cells, state.settled).sizes;
    const uint32_t tallest = notes.has_value() ? std::any_cast<Notes<Word>&>(notes).tallest
                             : sizes.empty()   ? 0
                                               : *std::ranges::max_element(sizes);
    with_code<Word>(tallest, [&]<class Code>(Code) {
      Classifier<Real, Word, Code>(promise_, state).classify(values, codes, notes);
    });
  }

  bool confirm(const SketchState& state, ByteView codes,
               const std::function<const std::byte*()>& values, std::any& notes,
               Bytes& amended) const override {
    if (!notes.has_value()) return false;  // in the warm-up
    Notes<Word>& own = std::any_cast<Notes<Word>&>(notes);
    return with_code<Word>(own.tallest, [&]<class Code>(Code) {
      return TightGaps<Real, Word, Code>(promise_, state, own).confirm(codes, values, amended);
    });
  }

  Settled settle(const SketchState& state) const override {
    if (state.runs() < next_round(state.slab.step, state.settled.runs)) return catch_up(state);
    const RoundRules<Key> rules(promise_, thresholds_, state.runs());
    return SlabRound<Real, Word>(rules, state).hold();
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
        require(size > 0 && size <= keys - first && size <= std::numeric_limits<Size>::max() / 2);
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

  uint64_t overflowed_series(const Slab& slab, uint32_t layer,
                             const Settled& settled) const override {
    const Stored stored(slab.cells, settled);
    if (stored.is_warming_up()) return 0;
    const uint32_t slots = promise_.slots_after(settled.runs);
    return std::ranges::count_if(
        stored.sizes.subspan(slab.start_of(layer), slab.layer(layer).cells),
        [&](Size size) { return size > slots; });
  }

  std::unique_ptr<SketchReader<Real>> reader(const SketchState& state) const override {
    return std::make_unique<SlabReader<Real, Word>>(promise_, thresholds_, state);
  }

 private:
  using Key = KeyOf<Real>;
  using Size = SizeOf<Word>;
  using Stored = StoredSlab<Real, Word>;

  Settled catch_up(const SketchState& state) const {
    BlockTally<Real, Word> tally(state);
    BufferBuilder<Word> words(0, tally.stored.words.size());
    thread_local std::vector<Key> escapes;
    escapes.clear();
    for (size_t cell = 0; cell < state.slab.cells; cell += kBlockCells) {
      tally.seek(cell);
      words.append(tally.words());
      escapes.insert(escapes.end(), tally.escapes().begin(), tally.escapes().end());
    }
    return {.keys = state.settled.keys,
            .counts = words.finish(),
            .escapes = Buffer::copy_of(std::as_bytes(std::span(escapes)))};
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
static auto best_float32(const EstimatorSpec& spec) {
  return HWY_DYNAMIC_DISPATCH(make_float32)(spec);
}
static auto best_float64(const EstimatorSpec& spec) {
  return HWY_DYNAMIC_DISPATCH(make_float64)(spec);
}
}  // namespace stated

template <>
std::unique_ptr<const Sketch<float>> make_stated_sketch(const EstimatorSpec& spec) {
  return stated::best_float32(spec);
}

template <>
std::unique_ptr<const Sketch<double>> make_stated_sketch(const EstimatorSpec& spec) {
  return stated::best_float64(spec);
}

}  // namespace quorra::estimator
#endif
