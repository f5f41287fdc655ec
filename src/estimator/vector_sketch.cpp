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

#include "estimator/kernel/bracketed-inl.h"
#include "estimator/kernel/compact-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::estimator::HWY_NAMESPACE {
namespace {

// Takes a kernel over the tiles of a slab, and its codes to and from the log.
template <class Real, class Kernel>
class VectorSketch final : public Sketch<Real> {
  using TileValues = std::array<Real, kTileCells>;

 public:
  explicit VectorSketch(const EstimatorSpec& spec) : kernel_(spec) {}

  uint32_t max_runs() const override { return kernel_.model.max_runs(); }
  size_t bytes_per_series() const override { return kernel_.model.words() * sizeof(Real); }

  void fold(const Advance& advance, const std::byte* const* values, Bytes& codes) const override {
    CodeWriter<Real> writer(advance.code_shape(kernel_.model));
    const typename Kernel::Plan plan(kernel_.model, advance);
    TileLog log(advance.runs);
    const Lookahead<Real> ahead(values, advance.runs);
    const size_t whole = advance.slab.cells - advance.slab.cells % kTileCells;
    for (size_t cell = 0; cell < whole; cell += kTileCells) {
      fold_tile(advance, plan, cell, {values, cell * sizeof(Real), ahead.share(cell)}, log, writer);
    }
    if (whole < advance.slab.cells) {
      std::vector<TileValues> padded(advance.runs);
      std::vector<const std::byte*> starts(advance.runs);
      for (uint32_t run = 0; run < advance.runs; ++run) {
        std::memcpy(&padded[run], values[run] + whole * sizeof(Real),
                    (advance.slab.cells - whole) * sizeof(Real));
        starts[run] = reinterpret_cast<const std::byte*>(&padded[run]);
      }
      fold_tile(advance, plan, whole, {starts.data(), 0, ahead.share(0)}, log, writer);
    }
    hwy::FlushStream();
    writer.finish(codes);
  }

  void replay(const Advance& advance, std::span<const CodedBatch> batches) const override {
    CodeReader<Real> reader(advance.code_shape(kernel_.model), batches);
    const typename Kernel::Plan plan(kernel_.model, advance);
    TileLog log(advance.runs);
    std::vector<TileValues> escapes(advance.runs);
    for (size_t cell = 0; cell < advance.slab.cells; cell += kTileCells) {
      log.any_escaped = reader.next_tile(log.rows.data(), log.escaped.data(), escapes.data());
      Kernel::update_tile(advance, plan, cell, FromCodes<Real>{escapes.data()}, log);
      log.clear_escapes();
    }
    reader.finish();
  }

  void read(const std::byte* tile, uint32_t runs, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) const override {
    kernel_.read(tile, runs, plans, readings);
  }

 private:
  static void fold_tile(const Advance& advance, const Kernel::Plan& plan, size_t cell,
                        FromValues<Real> source, TileLog& log, CodeWriter<Real>& writer) {
    Kernel::update_tile(advance, plan, cell, source, log);
    for (size_t run = 0; (run = log.next_escape(run, advance.runs)) < advance.runs; ++run) {
      writer.add_escapes(run, log.escaped[run], source.values[run] + source.offset);
    }
    log.clear_escapes();
    writer.add_rows(log.rows.data());
  }

  Kernel kernel_;
};

template <class Real>
std::unique_ptr<const Sketch<Real>> make(const EstimatorSpec& spec) {
  if (spec.kind == EstimatorKind::kCompact) {
    return std::make_unique<VectorSketch<Real, CompactKernel<Real>>>(spec);
  }
  if (spec.kind == EstimatorKind::kBracketedWide) {
    return std::make_unique<VectorSketch<Real, BracketedKernel<Real, 31>>>(spec);
  }
  return std::make_unique<VectorSketch<Real, BracketedKernel<Real, 15>>>(spec);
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
std::unique_ptr<const Sketch<float>> make_vector_sketch(const EstimatorSpec& spec) {
  return HWY_DYNAMIC_DISPATCH(make_float32)(spec);
}

template <>
std::unique_ptr<const Sketch<double>> make_vector_sketch(const EstimatorSpec& spec) {
  return HWY_DYNAMIC_DISPATCH(make_float64)(spec);
}

}  // namespace quorra::estimator
#endif
