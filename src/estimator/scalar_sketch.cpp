// A sketch that updates one series at a time.
#include <cstring>

#include "estimator/series.h"
#include "estimator/sketch.h"

namespace quorra {
namespace {

// Values are numbered series by series.
template <class Key>
struct Codes {
  Bytes packed;                     // one code for each value after the warm-up
  std::vector<uint32_t> positions;  // of the escapes after the warm-up
  std::vector<Key> escaped;
  QUORRA_FIELDS(packed, positions, escaped)
};

template <class Real, class OneSeries>
class ScalarSketch final : public Sketch<Real> {
  using Key = KeyOf<Real>;
  static constexpr int kWarmUp = sizeof(OneSeries) / sizeof(Key);
  static constexpr int kCodeBits = kWarmUp > 32 ? 8 : 4;

 public:
  explicit ScalarSketch(const EstimatorSpec& spec) : demand_(spec.percentiles) {}

  uint32_t max_runs() const override { return UINT16_MAX; }
  size_t bytes_per_series() const override { return sizeof(OneSeries); }

  void fold(const Advance& advance, const std::byte* const* values, Bytes& out) const override {
    Codes<Key> codes{.packed = Bytes(packed_bytes(advance))};
    size_t position = 0;
    each_value(advance, [&](OneSeries& series, size_t cell, int run, int runs) {
      Real value;
      std::memcpy(&value, values[run] + cell * sizeof value, sizeof value);
      const Key x = to_key(value);
      if (series.escapes(x, runs)) {
        if (runs > kWarmUp) codes.positions.push_back(position);
        codes.escaped.push_back(x);
        series.apply_escape(x, runs, demand_);
      } else {
        const int code = series.code(x);
        codes.packed[position * kCodeBits / 8] |= std::byte(code << position * kCodeBits % 8);
        series.apply_code(code, runs, demand_);
      }
      position += runs > kWarmUp;
    });
    Encoder(out).put(codes);
  }

  void replay(const Advance& advance, ByteView bytes) const override {
    const auto codes = decode<Codes<Key>>(bytes);
    if (codes.packed.size() != packed_bytes(advance)) throw CorruptData("wrong number of codes");
    size_t position = 0, next_position = 0, next_escape = 0;
    each_value(advance, [&](OneSeries& series, size_t, int, int runs) {
      const bool listed = runs > kWarmUp && next_position < codes.positions.size() &&
                          codes.positions[next_position] == position;
      if (listed || runs <= kWarmUp) {
        if (next_escape == codes.escaped.size()) throw CorruptData("an escape is missing");
        next_position += listed;
        series.apply_escape(codes.escaped[next_escape++], runs, demand_);
      } else {
        const int byte = int(codes.packed[position * kCodeBits / 8]);
        series.apply_code(byte >> position * kCodeBits % 8 & ((1 << kCodeBits) - 1), runs, demand_);
      }
      position += runs > kWarmUp;
    });
    if (next_escape != codes.escaped.size()) throw CorruptData("too many escapes");
  }

  void read(const std::byte* tile, uint32_t runs, std::span<const Statistic> statistics,
            TileReading<Real>* readings) const override {
    for (size_t lane = 0; lane < kTileCells; ++lane) {
      OneSeries series;
      std::memcpy(static_cast<void*>(&series), tile + lane * sizeof series, sizeof series);
      const Markers<Real> markers = series.unpack(runs);
      for (size_t i = 0; i < statistics.size(); ++i) {
        const Reading<Real> reading = markers.read(statistics[i]);
        for (size_t plane = 0; plane < kPlanes; ++plane) readings[i][plane][lane] = reading[plane];
      }
    }
  }

 private:
  static size_t packed_bytes(const Advance& advance) {
    const int64_t coded = int64_t{advance.runs_before} + advance.runs -
                          std::max<uint32_t>(advance.runs_before, kWarmUp);
    return (std::max<int64_t>(coded, 0) * advance.slab.cells * kCodeBits + 7) / 8;
  }

  static void each_value(const Advance& advance, auto update) {
    for (size_t cell = 0; cell < tiles_in(advance.slab) * kTileCells; ++cell) {
      OneSeries series;
      if (advance.before) std::memcpy(static_cast<void*>(&series), advance.before + cell * sizeof series, sizeof series);
      for (uint32_t run = 0; cell < advance.slab.cells && run < advance.runs; ++run) {
        update(series, cell, run, advance.runs_before + run + 1);
      }
      std::memcpy(advance.after + cell * sizeof series, &series, sizeof series);
    }
  }

  Demand demand_;
};

}  // namespace

template <class Real>
std::unique_ptr<const Sketch<Real>> make_sketch(const EstimatorSpec& spec) {
  return with_series<Real>(spec.kind, [&](auto series) -> std::unique_ptr<const Sketch<Real>> {
    return std::make_unique<ScalarSketch<Real, decltype(series)>>(spec);
  });
}

template std::unique_ptr<const Sketch<float>> make_sketch(const EstimatorSpec&);
template std::unique_ptr<const Sketch<double>> make_sketch(const EstimatorSpec&);

}  // namespace quorra
