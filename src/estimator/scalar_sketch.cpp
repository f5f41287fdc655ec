#include <cstring>

#include "estimator/compact_series.h"
#include "estimator/series.h"
#include "estimator/sketch.h"

namespace quorra::estimator {
namespace {

template <class Real, class Series>
class ScalarSketch final : public Sketch<Real> {
  using Key = KeyOf<Real>;

 public:
  explicit ScalarSketch(const EstimatorSpec& spec) : model_(spec) {}

  uint32_t max_runs() const override { return model_.max_runs(); }
  size_t bytes_per_series() const override { return model_.words() * sizeof(Key); }

  void fold(const Advance& advance, const std::byte* const* values, Bytes& codes) const override {
    CodeWriter<Real> writer(advance.code_shape(model_));
    std::vector<CodeRow> rows(advance.runs);
    std::vector<uint16_t> escaped(advance.runs);
    for (size_t first = 0; first < advance.slab.cells; first += kTileCells) {
      std::ranges::fill(escaped, 0);
      update_tile(advance, first, [&](const Series& series, size_t lane, uint32_t run) {
        Real value = 0;
        if (first + lane < advance.slab.cells) {
          std::memcpy(&value, values[run] + (first + lane) * sizeof value, sizeof value);
        }
        auto seen = series.classify(to_key(value), advance.runs_before + run + 1);
        seen.escapes &= first + lane < advance.slab.cells;
        rows[run][lane] = seen.code;
        escaped[run] |= seen.escapes << lane;
        return seen;
      });
      for (uint32_t run = 0; run < advance.runs; ++run) {
        if (escaped[run]) writer.add_escapes(run, escaped[run], values[run] + first * sizeof(Real));
      }
      writer.add_rows(rows.data());
    }
    writer.finish(codes);
  }

  void replay(const Advance& advance, std::span<const CodedBatch> batches) const override {
    CodeReader<Real> reader(advance.code_shape(model_), batches);
    std::vector<CodeRow> rows(advance.runs);
    std::vector<uint16_t> escaped(advance.runs);
    std::vector<std::array<Real, kTileCells>> values(advance.runs);
    for (size_t first = 0; first < advance.slab.cells; first += kTileCells) {
      std::ranges::fill(escaped, 0);
      reader.next_tile(rows.data(), escaped.data(), values.data());
      update_tile(advance, first, [&](const Series&, size_t lane, uint32_t run) {
        const bool escapes = escaped[run] >> lane & 1;
        return Observation<Key>{rows[run][lane], escapes, escapes ? to_key(values[run][lane]) : 0};
      });
    }
    reader.finish();
  }

  void read(const std::byte* tile, uint32_t runs, std::span<const StatisticPlan<Real>> plans,
            TileReading<Real>* readings) const override {
    std::vector<Key> state(model_.words());
    for (size_t lane = 0; lane < kTileCells; ++lane) {
      load(tile, lane, state);
      for (size_t i = 0; i < plans.size(); ++i) {
        const Reading<Real> reading = Series(model_, state, 0).read(plans[i], runs);
        for (size_t plane = 0; plane < kPlanes; ++plane) readings[i][plane][lane] = reading[plane];
      }
    }
  }

 private:
  static size_t offset_of(size_t word, size_t lane) {
    return (word * kTileCells + lane) * sizeof(Key);
  }

  static void load(const std::byte* tile, size_t lane, std::span<Key> state) {
    for (size_t word = 0; word < state.size(); ++word) {
      std::memcpy(&state[word], tile + offset_of(word, lane), sizeof(Key));
    }
  }

  void update_tile(const Advance& advance, size_t first_cell, auto observe) const {
    const size_t tile = first_cell * bytes_per_series();
    const uint32_t phase = phase_of(advance.slab.first_cell + first_cell, advance.slab.step);
    std::vector<Key> state(model_.words());
    for (size_t lane = 0; lane < kTileCells; ++lane) {
      std::ranges::fill(state, 0);
      if (advance.before) load(advance.before + tile, lane, state);
      uint32_t run = 0;
      for (Series series(model_, state, phase); run < advance.runs; ++run) {
        series.prepare(advance.runs_before + run + 1);
        series.apply(observe(series, lane, run), advance.runs_before + run + 1);
      }
      for (size_t word = 0; word < state.size(); ++word) {
        std::memcpy(advance.after + tile + offset_of(word, lane), &state[word], sizeof(Key));
      }
    }
  }

  Series::Model model_;
};

}  // namespace

template <class Real>
std::unique_ptr<const Sketch<Real>> make_scalar_sketch(const EstimatorSpec& spec) {
  if (spec.kind == EstimatorKind::kCompact) {
    return std::make_unique<ScalarSketch<Real, CompactSeries<Real>>>(spec);
  }
  return std::make_unique<ScalarSketch<Real, BracketedSeries<Real>>>(spec);
}

template std::unique_ptr<const Sketch<float>> make_scalar_sketch(const EstimatorSpec&);
template std::unique_ptr<const Sketch<double>> make_scalar_sketch(const EstimatorSpec&);

}  // namespace quorra::estimator
