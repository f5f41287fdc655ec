// The bracketed estimator, a tile at a time.
#if defined(QUORRA_KERNEL_BRACKETED) == defined(HWY_TARGET_TOGGLE)
#ifdef QUORRA_KERNEL_BRACKETED
#undef QUORRA_KERNEL_BRACKETED
#else
#define QUORRA_KERNEL_BRACKETED
#endif

#include "estimator/kernel/read-inl.h"
#include "estimator/kernel/update-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {

template <class Real, int kMarkers>
class BracketedKernel {
 public:
  using Model = Rules<Real>;
  using Plan = Batch<Real>;

  explicit BracketedKernel(const EstimatorSpec& spec) : model(spec) {}

  template <class Source>
  static void update_tile(const Advance& advance, const Plan& batch, size_t cell, Source source,
                          TileLog& log) {
    const uint32_t phase = phase_of(advance.slab.first_cell + cell, advance.slab.step);
    if (advance.before)
      prefetch_tile(advance.before + (cell + size_t{2} * kTileCells) * kSeriesBytes);
    State vectors[kTileCells / kLanes<Real>];
    for (size_t lane = 0; State & series : vectors) {
      if (advance.before) {
        series.load(advance.before + cell * kSeriesBytes + lane * sizeof(Real));
      } else {
        for (auto& word : series.state) word = 0;
      }
      VectorUpdate<Real, kMarkers, Source>(batch, log, source, lane, series).run(phase);
      lane += kLanes<Real>;
    }
    // A folded state will not be read again before it has left the cache, so it bypasses it. A
    // replayed one is often read at once, to replay the next records.
    auto* out = reinterpret_cast<KeyOf<Real>*>(advance.after + cell * kSeriesBytes);
#pragma GCC unroll 8
    for (int word = 0; word < State::kWords; ++word) {
#pragma GCC unroll 4
      for (const State& series : vectors) {
        if constexpr (Source::kHasCodes) {
          hn::Store(series.state[word].v, kTag<KeyOf<Real>>, out);
        } else {
          hn::Stream(series.state[word].v, kTag<KeyOf<Real>>, out);
        }
        out += kLanes<Real>;
      }
    }
  }

  void read(const std::byte* tile, uint32_t runs, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) const {
    prefetch_tile(tile + kTileCells * kSeriesBytes);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Real>) {
      State series;
      series.load(tile + lane * sizeof(Real));
      VectorReader<Real, kMarkers>::read(words_, series, runs, plans, readings, lane);
    }
  }

  const Model model;

 private:
  using State = SeriesVector<Real, kMarkers>;
  static constexpr size_t kSeriesBytes = State::kWords * sizeof(Real);

  static HWY_INLINE void prefetch_tile(const std::byte* tile) {
#pragma GCC unroll 32
    for (size_t line = 0; line < kTileCells * kSeriesBytes; line += 64) {
      __builtin_prefetch(tile + line);
    }
  }

  const Words<Real> words_{WordCodec<Real>(model.layout())};
};

}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();
#endif
