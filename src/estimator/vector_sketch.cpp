// The estimators in vector code. Highway compiles this file once for each instruction set,
// and picks the best at run time. Every one gives the bits of the scalar code.
#include <cstring>
#include <utility>

#include "estimator/sketch.h"

// Processors older than AVX2 use the one-lane build. Vectors of unknown size cannot go in arrays.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/vector_sketch.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "estimator/kernel/backlog-inl.h"
#include "estimator/kernel/bracketed-inl.h"
#include "estimator/kernel/classify-inl.h"
#include "estimator/kernel/compact-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {
namespace {

// A sketch whose series all have the same size, with the arithmetic of one tile left to a kernel.
// A tile's lines begin with its minimum and its maximum, once the warm-up is over. A kernel has:
//
//   plan(state)        what all tiles share while that state's backlog is added up
//   coder(keys)        gives the code of a value, which is 0 if every key equals it
//   plain_range(keys)  the lowest and the highest value that do not escape for their size
//   count(...)         adds a tally to a tile's counts
//   spread(...)        a whole tile from the values of a constant one, counted but for its escapes
//   warm(...)          adds the backlog's values to a tile, and ends the warm-up after its last run
//   admit(...)         takes in a tile's escapes
//   hold_round(...)    moves its keys, and gives the gap that each cell now watches, or 0
template <class Real, class Kernel>
class VectorSketch final : public Sketch<Real> {
 public:
  explicit VectorSketch(const EstimatorSpec& spec) : kernel_(spec) {}

  uint32_t max_runs() const override { return kernel_.max_runs(); }
  size_t bytes_per_series() const override {
    return (kernel_.key_lines() + kernel_.count_lines()) * sizeof(Real);
  }
  uint32_t next_round(uint32_t step, uint32_t runs) const override {
    return kernel_.next_round(step, runs);
  }

  void classify(const SketchState& state, std::span<const std::byte* const> values,
                std::span<const ByteView> /*voided*/, std::span<Bytes> codes,
                std::any& /*notes*/) const override {
    if (state.runs() >= kernel_.warm_up()) {
      return Classifier<Real, Kernel>(kernel_, shape(state.slab), state, values, codes).run();
    }
    for (size_t run = 0; run < values.size(); ++run) {
      write_whole<Real>(state.slab, values[run], codes[run]);
    }
  }

  Settled settle(const SketchState& state) const override {
    Backlog<Real, Kernel> backlog(kernel_, shape(state.slab), state);
    const bool frozen = state.settled.runs >= kernel_.warm_up() &&
                        state.runs() < next_round(state.slab.step, state.settled.runs);
    return frozen ? backlog.settle_counts() : backlog.rebuild();
  }

  void check(const Slab& slab, const Settled& settled) const override {
    TileStore(shape(slab), settled).check();
    const auto escapes = std::make_unique<BlockEscapes<KeyOf<Real>>>();
    const size_t blocks = blocks_of(tiles_in(slab));
    for (size_t block = 0; block < blocks; ++block) {
      escapes->load(settled.escapes.view(), blocks, block);
    }
  }

  std::unique_ptr<SketchReader<Real>> reader(const SketchState& state) const override {
    return std::make_unique<Reader>(kernel_, shape(state.slab), state);
  }

 private:
  static constexpr size_t kLineBytes = kTileCells * sizeof(Real);

  class Reader final : public SketchReader<Real> {
   public:
    Reader(const Kernel& kernel, const TileShape& shape, const SketchState& state)
        : kernel_(kernel), runs_(state.runs()), backlog_(kernel, shape, state) {}

    void read(size_t first, size_t stride, size_t count, std::span<const StatisticPlan<Real>> plans,
              TileReading<Real>* readings) override {
      const bool whole = stride == 1 && first % kTileCells == 0;
      kernel_.read(
          whole ? backlog_.tile(first / kTileCells) : backlog_.scattered(first, stride, count),
          runs_, plans, readings);
    }

   private:
    const Kernel& kernel_;
    const uint32_t runs_;
    Backlog<Real, Kernel> backlog_;
  };

  TileShape shape(const Slab& slab) const {
    return {tiles_in(slab), kLineBytes, kernel_.key_lines(), kernel_.count_lines()};
  }

  Kernel kernel_;
};

template <class Real>
std::unique_ptr<const Sketch<Real>> make(const EstimatorSpec& spec) {
  if (spec.kind == EstimatorKind::kCompact) {
    return std::make_unique<VectorSketch<Real, CompactKernel<Real>>>(spec);
  }
  return std::make_unique<VectorSketch<Real, BracketedKernel<Real>>>(spec);
}

[[maybe_unused]] auto make_float32(const EstimatorSpec& spec) { return make<float>(spec); }
[[maybe_unused]] auto make_float64(const EstimatorSpec& spec) { return make<double>(spec); }

}  // namespace
}  // namespace quorra::estimator::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra::estimator {

HWY_EXPORT(make_float32);
HWY_EXPORT(make_float64);

template <>
std::unique_ptr<const Sketch<float>> make_tiled_sketch(const EstimatorSpec& spec) {
  return HWY_DYNAMIC_DISPATCH(make_float32)(spec);
}

template <>
std::unique_ptr<const Sketch<double>> make_tiled_sketch(const EstimatorSpec& spec) {
  return HWY_DYNAMIC_DISPATCH(make_float64)(spec);
}

}  // namespace quorra::estimator
#endif
