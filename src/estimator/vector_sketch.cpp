// The bracketed estimator in vector code. Highway compiles this file once for each instruction set,
// and picks the best at run time. Every one gives the bits of the scalar code.
#include <cstring>
#include <utility>

#include "estimator/lineup.h"
#include "estimator/sketch.h"

// Processors older than AVX2 use the one-lane build. Vectors of unknown size cannot go in arrays.
#define HWY_DISABLED_TARGETS \
  (HWY_SSSE3 | HWY_SSE4 | HWY_SVE | HWY_SVE2 | HWY_SVE_256 | HWY_SVE2_128 | HWY_RVV)
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "estimator/vector_sketch.cpp"
#include <hwy/cache_control.h>
#include <hwy/foreach_target.h>

#include "estimator/kernel/read-inl.h"
#include "estimator/kernel/update-inl.h"

HWY_BEFORE_NAMESPACE();
namespace quorra::HWY_NAMESPACE {
namespace {

template <class Real, int kMarkers>
class VectorSketch final : public Sketch<Real> {
  using State = Strip<Real, kMarkers>;
  using TileValues = std::array<Real, kTileCells>;
  static constexpr size_t kSeriesBytes = State::kWords * sizeof(Real);

 public:
  explicit VectorSketch(const EstimatorSpec& spec)
      : rules_(spec), words_{WordCodec<Real>(rules_.layout())} {}

  uint32_t max_runs() const override { return rules_.max_runs(); }
  size_t bytes_per_series() const override { return kSeriesBytes; }

  void fold(const Advance& advance, const std::byte* const* values, Bytes& codes) const override {
    CodeWriter<Real> writer(advance.code_shape(rules_));
    Batch<Real> batch = batch_of(advance);
    const size_t whole = advance.slab.cells / kTileCells * kTileCells;
    for (size_t cell = 0; cell < whole; cell += kTileCells) {
      fold_tile(advance, cell, {values, cell * sizeof(Real)}, batch, writer);
    }
    if (whole < advance.slab.cells) {
      std::vector<TileValues> padded(advance.runs);
      std::vector<const std::byte*> starts(advance.runs);
      for (uint32_t run = 0; run < advance.runs; ++run) {
        std::memcpy(&padded[run], values[run] + whole * sizeof(Real),
                    (advance.slab.cells - whole) * sizeof(Real));
        starts[run] = reinterpret_cast<const std::byte*>(&padded[run]);
      }
      fold_tile(advance, whole, {starts.data(), 0}, batch, writer);
    }
    hwy::FlushStream();
    writer.finish(codes);
  }

  void replay(const Advance& advance, ByteView codes) const override {
    CodeReader<Real> reader(advance.code_shape(rules_), codes);
    Batch<Real> batch = batch_of(advance);
    std::vector<TileValues> escapes(advance.runs);
    for (size_t cell = 0; cell < advance.slab.cells; cell += kTileCells) {
      reader.next_tile(batch.rows.data(), batch.escaped.data(), escapes.data());
      update_tile(advance, cell, FromCodes<Real>{escapes.data()}, batch);
    }
    reader.finish();
  }

  void read(const std::byte* tile, uint32_t runs, std::span<const Probe<Real>> probes,
            TileReading<Real>* readings) const override {
    prefetch_tile(tile + kTileCells * kSeriesBytes);
    for (size_t lane = 0; lane < kTileCells; lane += kLanes<Real>) {
      State strip;
      strip.load(tile + lane * sizeof(Real));
      StripReader<Real, kMarkers>::read(words_, strip, runs, probes, readings, lane);
    }
  }

 private:
  Batch<Real> batch_of(const Advance& advance) const {
    Batch<Real> batch{rules_, words_, advance.runs_before, advance.runs,
                      advance.code_shape(rules_).warm_runs};
    batch.rows.resize(advance.runs);
    batch.escaped.resize(advance.runs + batch.kSpareRuns);
    for (uint32_t phase = 0; phase < kPhases; ++phase) {
      batch.first_moves[phase] = rules_.next_move(advance.runs_before, phase);
    }
    batch.moments.reserve(advance.runs);
    for (uint32_t run = batch.warm_runs; run < advance.runs; ++run) {
      batch.moments.push_back(rules_.moment(advance.runs_before + run + 1));
    }
    return batch;
  }

  // Leaves the batch's escapes cleared.
  void fold_tile(const Advance& advance, size_t cell, FromValues<Real> source, Batch<Real>& batch,
                 CodeWriter<Real>& writer) const {
    update_tile(advance, cell, source, batch);
    for (uint32_t run = 0; (run = batch.next_escape(run, advance.runs)) < advance.runs; ++run) {
      writer.add_escapes(run, std::exchange(batch.escaped[run], 0),
                         source.values[run] + source.offset);
    }
    writer.add_rows(batch.rows.data());
  }

  static HWY_INLINE void prefetch_tile(const std::byte* tile) {
#pragma GCC unroll 32
    for (size_t line = 0; line < kTileCells * kSeriesBytes; line += 64)
      __builtin_prefetch(tile + line);
  }

  template <class Source>
  void update_tile(const Advance& advance, size_t cell, Source source, Batch<Real>& batch) const {
    constexpr size_t kStrips = kTileCells / kLanes<Real>;
    const uint32_t phase = phase_of(advance.slab.first_cell + cell, advance.slab.step);
    if (advance.before) prefetch_tile(advance.before + (cell + kTileCells) * kSeriesBytes);
    State strips[kStrips];
    for (size_t lane = 0; State & strip : strips) {
      if (advance.before) {
        strip.load(advance.before + cell * kSeriesBytes + lane * sizeof(Real));
      } else {
        for (auto& word : strip.state) word = 0;
      }
      StripUpdate<Real, kMarkers, Source>(batch, source, lane, strip).run(phase);
      lane += kLanes<Real>;
    }
    // A folded state will not be read again before it has left the cache, so it bypasses it. A
    // replayed one is read at once, to replay the next record.
    auto* out = reinterpret_cast<KeyOf<Real>*>(advance.after + cell * kSeriesBytes);
    for (int word = 0; word < State::kWords; ++word) {
      for (const State& strip : strips) {
        if constexpr (std::is_same_v<Source, FromCodes<Real>>) {
          hn::Store(strip.state[word].v, kTag<KeyOf<Real>>, out);
        } else {
          hn::Stream(strip.state[word].v, kTag<KeyOf<Real>>, out);
        }
        out += kLanes<Real>;
      }
    }
  }

  Rules<Real> rules_;
  Words<Real> words_;
};

template <class Real>
std::unique_ptr<const Sketch<Real>> make(const EstimatorSpec& spec) {
  if (spec.kind == EstimatorKind::kBracketedWide)
    return std::make_unique<VectorSketch<Real, 31>>(spec);
  return std::make_unique<VectorSketch<Real, 15>>(spec);
}

[[maybe_unused]] auto make_float32(const EstimatorSpec& spec) { return make<float>(spec); }
[[maybe_unused]] auto make_float64(const EstimatorSpec& spec) { return make<double>(spec); }

}  // namespace
}  // namespace quorra::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace quorra {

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

}  // namespace quorra
#endif
