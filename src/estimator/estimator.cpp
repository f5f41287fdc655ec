#include "estimator/estimator.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstring>

#include "estimator/accuracy.h"
#include "estimator/kept_series.h"
#include "estimator/keys.h"
#include "estimator/sketch.h"

namespace quorra::estimator {
namespace {

// Fewer float32 steps than this between the extremes, and rounding alone can cost a percentile
// point of rank error.
constexpr int kFewestStepsToResolve = 256;

void check(const Statistic& statistic) {
  const double argument = statistic.argument;
  switch (statistic.kind) {
    case Statistic::Kind::kPercentile:
      if (argument >= 0 && argument <= 100) return;
      throw UserError(
          fmt::format("there is no percentile {}. Ask for one from 0 to 100.", argument));
    case Statistic::Kind::kMinimum:
    case Statistic::Kind::kMaximum:
      return;
    case Statistic::Kind::kExceedance:
      if (std::isfinite(argument)) return;
      throw UserError(fmt::format("{} is not a threshold. Ask about a finite value.", argument));
  }
  throw UserError("the question names an unknown statistic.");
}

void check(const MapQuestion& question) {
  for (const Statistic& statistic : question.statistics) check(statistic);
  for (const Plane plane : question.planes) {
    if (plane > Plane::kRankErrorBound) throw UserError("the question names an unknown plane.");
  }
  if (question.stride == 0) throw UserError("a stride of 0 selects no cells. Use 1 or more.");
}

// A slab's state is its tiles, then the kept values as [run][kept cell], then zeros up to a
// multiple of 64 bytes. Its codes are the new kept values, then the sketch's codes.
template <class Real>
class SlabEstimator final : public Estimator {
 public:
  SlabEstimator(const EstimatorSpec& spec, Precision precision)
      : spec_(spec),
        sketch_(make_vector_sketch<Real>(spec)),
        tile_bytes_(sketch_->bytes_per_series() * kTileCells),
        kept_(spec, precision, sketch_->bytes_per_series()) {}

  uint32_t max_runs() const override { return sketch_->max_runs(); }

  size_t state_bytes(const Slab& slab, uint32_t runs) const override {
    return state_bytes(slab, runs, kept_.in(slab).size());
  }

  void fold(const Slab& slab, uint32_t runs_before, ByteView before,
            std::span<const std::byte* const> values, MutableBytes after,
            Bytes& codes) const override {
    const std::vector<uint32_t> kept = kept_.in(slab);
    const Advance advance = begin(slab, runs_before, before, values.size(), after, kept.size());
    const MutableBytes fresh = carry_kept(advance, after, kept.size());
    std::byte* next = fresh.data();
    for (const std::byte* run : values) {
      for (const uint32_t cell : kept) {
        next = std::copy_n(run + cell * sizeof(Real), sizeof(Real), next);
      }
    }
    codes.insert(codes.end(), fresh.begin(), fresh.end());
    if (!after.empty()) sketch_->fold(advance, values.data(), codes);
  }

  void replay(const Slab& slab, uint32_t runs_before, ByteView before,
              std::span<const CodedBatch> batches, MutableBytes after) const override {
    const size_t kept = kept_.in(slab).size();
    uint32_t runs = 0;
    for (const CodedBatch& batch : batches) runs += batch.runs;
    const Advance advance = begin(slab, runs_before, before, runs, after, kept);
    auto fresh = carry_kept(advance, after, kept).begin();
    std::vector<CodedBatch> rest;
    for (const auto& [batch_runs, codes] : batches) {
      const size_t bytes = kept * batch_runs * sizeof(Real);
      if (codes.size() < bytes) throw CorruptBatch(rest.size(), "the kept values are cut short");
      fresh = std::copy_n(codes.begin(), bytes, fresh);
      rest.push_back({batch_runs, codes.subspan(bytes)});
    }
    if (!after.empty()) sketch_->replay(advance, rest);
  }

  void answer(const Slab& slab, uint32_t runs, ByteView state, const Question& question,
              Bytes& out) const override {
    QUORRA_CHECK(state.size() == state_bytes(slab, runs));
    std::visit([&](const auto& asked) { answer({slab, runs, state}, asked, out); }, question);
  }

 private:
  struct State {
    Slab slab;
    uint32_t runs;
    ByteView bytes;
  };

  size_t sketch_bytes(const Slab& slab) const { return tiles_in(slab) * tile_bytes_; }

  size_t state_bytes(const Slab& slab, uint32_t runs, size_t kept) const {
    return runs == 0 ? 0 : sketch_bytes(slab) + (kept * runs * sizeof(Real) + 63) / 64 * 64;
  }

  Advance begin(const Slab& slab, uint32_t runs_before, ByteView before, uint32_t runs,
                MutableBytes after, size_t kept) const {
    QUORRA_CHECK(slab.first_cell % kTileCells == 0);
    QUORRA_CHECK(uint64_t{runs_before} + runs <= max_runs());
    QUORRA_CHECK(before.size() == state_bytes(slab, runs_before, kept));
    QUORRA_CHECK(after.size() == state_bytes(slab, runs_before + runs, kept));
    return {slab, runs_before, runs, before.empty() ? nullptr : before.data(), after.data()};
  }

  // Copies the values that are already kept. Returns the place for the new ones.
  MutableBytes carry_kept(const Advance& advance, MutableBytes after, size_t kept) const {
    if (after.empty()) return {};
    const size_t start = sketch_bytes(advance.slab);
    const size_t old_bytes = kept * advance.runs_before * sizeof(Real);
    const size_t new_bytes = kept * advance.runs * sizeof(Real);
    if (old_bytes > 0) std::memmove(&after[start], advance.before + start, old_bytes);
    std::ranges::fill(after.subspan(start + old_bytes + new_bytes), std::byte{0});
    return after.subspan(start + old_bytes, new_bytes);
  }

  static std::vector<StatisticPlan<Real>> plans_for(std::span<const Statistic> statistics,
                                                    uint32_t runs, bool rounded) {
    std::vector<StatisticPlan<Real>> plans;
    for (const Statistic& statistic : statistics)
      plans.emplace_back(statistic, std::max(runs, 1u), rounded);
    return plans;
  }

  // With no runs, every plane of every statistic is NaN.
  void read(const State& state, size_t tile, std::span<const StatisticPlan<Real>> plans,
            std::span<TileReading<Real>> readings) const {
    if (state.runs > 0) {
      sketch_->read(&state.bytes[tile * tile_bytes_], state.runs, plans, readings.data());
      return;
    }
    for (TileReading<Real>& reading : readings) {
      for (auto& plane : reading) plane.fill(std::numeric_limits<Real>::quiet_NaN());
    }
  }

  void answer(const State& state, const MapQuestion& question, Bytes& out) const {
    check(question);
    const uint64_t stride = question.stride;
    const uint64_t origin = state.slab.first_cell;
    const uint64_t end = std::min(question.end_cell, origin + state.slab.cells);
    uint64_t first = question.first_cell;
    if (first < origin) first += (origin - first + stride - 1) / stride * stride;
    if (first >= end) return;
    const size_t count = (end - first + stride - 1) / stride;
    const size_t start = out.size();
    out.resize(start + question.statistics.size() * question.planes.size() * count * sizeof(Real));

    const auto plans = plans_for(question.statistics, state.runs, question.rounded);
    std::vector<TileReading<Real>> readings(plans.size());
    const Buffer scratch = Buffer::allocate(stride > 1 ? tile_bytes_ : 0);
    for (size_t done = 0, taken; done < count; done += taken) {
      const size_t cell = first - origin + done * stride;
      const size_t lane = stride > 1 ? 0 : cell % kTileCells;
      taken = std::min(count - done, kTileCells - lane);
      if (stride > 1 && state.runs > 0) {
        gather_tile(state, cell, stride, taken, scratch.data());
        sketch_->read(scratch.data(), state.runs, plans, readings.data());
      } else {
        read(state, cell / kTileCells, plans, readings);
      }
      size_t offset = start + done * sizeof(Real);
      for (const TileReading<Real>& reading : readings) {
        for (const Plane plane : question.planes) {
          copy_lanes(&reading[size_t(plane)][lane], taken, &out[offset]);
          offset += count * sizeof(Real);
        }
      }
    }
  }

  // Makes one tile of scattered cells, since reading a tile costs the same however few are wanted.
  void gather_tile(const State& state, size_t first, size_t stride, size_t count,
                   std::byte* tile) const {
    constexpr size_t kRowBytes = kTileCells * sizeof(Real);
    const size_t tile_bytes = tile_bytes_;
    for (size_t lane = 0; lane < kTileCells; ++lane) {
      const size_t cell = first + std::min(lane, count - 1) * stride;
      const std::byte* from =
          &state.bytes[cell / kTileCells * tile_bytes + cell % kTileCells * sizeof(Real)];
      for (size_t row = 0; row < tile_bytes; row += kRowBytes) {
        std::memcpy(tile + row + lane * sizeof(Real), from + row, sizeof(Real));
      }
    }
  }

  static void copy_lanes(const Real* from, size_t count, std::byte* to) {
    // A constant size is one instruction.
    count == kTileCells ? std::memcpy(to, from, kTileCells * sizeof(Real))
                        : std::memcpy(to, from, count * sizeof(Real));
  }

  void answer(const State& state, const AccuracyQuestion& question, Bytes& out) const {
    if (question.stride == 0) throw UserError("a stride of 0 selects no tiles. Use 1 or more.");
    AccuracySummary summary{.guaranteed = spec_.kind != EstimatorKind::kCompact};
    std::vector<Statistic> statistics;
    for (const double percentile : spec_.percentiles) {
      summary.percentiles.push_back({.percentile = percentile});
      statistics.push_back({Statistic::Kind::kPercentile, percentile});
    }
    statistics.push_back({Statistic::Kind::kMinimum});
    statistics.push_back({Statistic::Kind::kMaximum});
    if (state.runs > 0) {
      const auto plans = plans_for(statistics, state.runs, question.rounded);
      tally_bounds(state, plans, question.stride, summary);
      tally_measured(state, plans, summary);
    }
    Encoder(out).put(summary);
  }

  void tally_bounds(const State& state, std::span<const StatisticPlan<Real>> plans, uint32_t stride,
                    AccuracySummary& summary) const {
    std::vector<TileReading<Real>> readings(plans.size());
    const auto& minimum = readings[plans.size() - 2][size_t(Plane::kEstimate)];
    const auto& maximum = readings[plans.size() - 1][size_t(Plane::kEstimate)];
    const size_t skipped = (stride - state.slab.first_cell / kTileCells % stride) % stride;
    for (size_t tile = skipped; tile < tiles_in(state.slab); tile += stride) {
      read(state, tile, plans, readings);
      const size_t cells = std::min<size_t>(kTileCells, state.slab.cells - tile * kTileCells);
      summary.series += cells;
      for (size_t lane = 0; lane < cells; ++lane) {
        const auto low = to_key(minimum[lane]), high = to_key(maximum[lane]);
        summary.unresolved_series +=
            plans[0].rounded && low < high && high < low + kFewestStepsToResolve;
        for (size_t i = 0; i < summary.percentiles.size(); ++i) {
          const Real bound = readings[i][size_t(Plane::kRankErrorBound)][lane];
          if (bound == kAtResolution<Real>) {
            ++summary.percentiles[i].at_resolution;
          } else {
            summary.percentiles[i].bound.add(bound);
          }
        }
      }
    }
  }

  void tally_measured(const State& state, std::span<const StatisticPlan<Real>> plans,
                      AccuracySummary& summary) const {
    std::vector<TileReading<Real>> readings(plans.size());
    for (KeptSeries& series : kept_series(state, 0, UINT64_MAX)) {
      std::ranges::sort(series.values);
      const size_t cell = series.cell - state.slab.first_cell;
      read(state, cell / kTileCells, plans, readings);
      for (size_t i = 0; i < summary.percentiles.size(); ++i) {
        const auto plane = [&](Plane p) { return readings[i][size_t(p)][cell % kTileCells]; };
        const double percentile = summary.percentiles[i].percentile;
        const double exact = exact_quantile(series.values, percentile);
        summary.broken_intervals += exact < plane(Plane::kLower) || exact > plane(Plane::kUpper);
        summary.percentiles[i].measured.add(
            rank_error(series.values, percentile, plane(Plane::kEstimate)));
      }
    }
  }

  void answer(const State& state, const KeptQuestion& question, Bytes& out) const {
    Encoder(out).put(kept_series(state, question.first_cell, question.end_cell));
  }

  std::vector<KeptSeries> kept_series(const State& state, uint64_t first, uint64_t end) const {
    const std::vector<uint32_t> kept = kept_.in(state.slab);
    std::vector<KeptSeries> found;
    for (size_t i = 0; i < kept.size(); ++i) {
      const uint64_t cell = state.slab.first_cell + kept[i];
      if (cell < first || cell >= end) continue;
      KeptSeries& series = found.emplace_back(KeptSeries{.cell = cell});
      for (size_t run = 0; run < state.runs; ++run) {
        const size_t offset = sketch_bytes(state.slab) + (run * kept.size() + i) * sizeof(Real);
        Real value;
        std::memcpy(&value, &state.bytes[offset], sizeof value);
        series.values.push_back(value);
      }
    }
    return found;
  }

  EstimatorSpec spec_;
  std::unique_ptr<const Sketch<Real>> sketch_;
  size_t tile_bytes_;
  KeptCells kept_;
};

}  // namespace

std::unique_ptr<const Estimator> make_estimator(const EstimatorSpec& spec, Precision precision) {
  if (precision == Precision::kFloat64) {
    return std::make_unique<SlabEstimator<double>>(spec, precision);
  }
  return std::make_unique<SlabEstimator<float>>(spec, precision);
}

}  // namespace quorra::estimator
