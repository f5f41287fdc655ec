#include "estimator/answers.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include "estimator/answer_rules.h"
#include "estimator/keys.h"
#include "estimator/shore.h"
#include "estimator/stated/promise.h"

namespace quorra::estimator {
namespace {

template <class Real>
class Answerer {
 public:
  Answerer(const EstimatorSpec& spec, const Sketch<Real>& sketch, const KeptCells& kept)
      : spec_(spec), sketch_(sketch), kept_(kept) {}

  std::vector<size_t> answer(const Slab& slab, const SlabState& state,
                             std::span<const Question> questions, Bytes& out) const {
    const std::vector<uint32_t> kept = kept_.in(slab);
    const auto reader =
        state.runs() > 0 ? sketch_.reader({slab, state, prefix_bytes<Real>(kept.size())}) : nullptr;
    const auto answer_one = [&](const auto& asked) {
      QUORRA_CHECK(asked.layer < slab.layers());
      answer({slab, slab.layer(asked.layer), slab.start_of(asked.layer), state.runs(), state, kept,
              reader.get()},
             asked, out);
      return out.size();
    };
    std::vector<size_t> ends;
    for (const Question& question : questions) ends.push_back(std::visit(answer_one, question));
    return ends;
  }

 private:
  // While it answers.
  struct State {
    const Slab& bundle;
    Slab slab;       // the layer that is asked about
    uint32_t start;  // and where that is in the bundle
    uint32_t runs;
    const SlabState& whole;
    std::span<const uint32_t> kept;
    SketchReader<Real>* reader;  // null if there are no runs
  };

  bool overflows(const Slab& slab, const Settled& settled) const {
    return spec_.kind == EstimatorKind::kStated &&
           settled.keys.size() + settled.counts.size() + settled.escapes.size() >
               sketch_.usual_bytes(slab);
  }

  static std::vector<StatisticPlan<Real>> plans_for(std::span<const Statistic> statistics,
                                                    uint32_t runs, bool rounded) {
    std::vector<StatisticPlan<Real>> plans;
    for (const Statistic& statistic : statistics)
      plans.emplace_back(statistic, std::max(runs, 1u), rounded);
    return plans;
  }

  // With no runs, every plane of every statistic is NaN.
  void read(const State& state, size_t first, size_t stride, size_t count,
            std::span<const StatisticPlan<Real>> plans,
            std::span<TileReading<Real>> readings) const {
    if (state.reader) {
      state.reader->read(state.start + first, stride, count, plans, readings.data());
      // The compact estimator's counts prove nothing but its extremes.
      if (!spec_.dry_mark || spec_.kind == EstimatorKind::kCompact) return;
      return Shore<Real>(*state.reader, *spec_.dry_mark, spec_.kind == EstimatorKind::kStated)
          .mend(state.start + first, stride, count, plans, readings);
    }
    for (TileReading<Real>& reading : readings) {
      for (auto& plane : reading) plane.fill(std::numeric_limits<Real>::quiet_NaN());
    }
  }

  void answer(const State& state, const MapQuestion& question, Bytes& out) const {
    for (const Statistic& statistic : question.statistics) check_ranked(statistic);
    check_planes_and_stride(question);
    const uint64_t stride = question.stride;
    const auto [in_bundle, count] = cells_asked(question, state.bundle);
    if (count == 0) return;
    const size_t start = out.size();
    out.resize(start + question.statistics.size() * question.planes.size() * count * sizeof(Real));

    const auto plans = plans_for(question.statistics, state.runs, question.rounded);
    std::vector<TileReading<Real>> readings(plans.size());
    for (size_t done = 0, taken; done < count; done += taken) {
      const size_t cell = in_bundle - state.start + done * stride;
      const size_t lane = stride > 1 ? 0 : cell % kTileCells;
      taken = std::min(count - done, kTileCells - lane);
      read(state, cell - lane, stride, lane + taken, plans, readings);
      size_t offset = start + done * sizeof(Real);
      for (const TileReading<Real>& reading : readings) {
        for (const Plane plane : question.planes) {
          copy_lanes(&reading[size_t(plane)][lane], taken, &out[offset]);
          offset += count * sizeof(Real);
        }
      }
    }
  }

  static void copy_lanes(const Real* from, size_t count, std::byte* to) {
    // A constant size is one instruction.
    count == kTileCells ? std::memcpy(to, from, kTileCells * sizeof(Real))
                        : std::memcpy(to, from, count * sizeof(Real));
  }

  void answer(const State& state, const AccuracyQuestion& question, Bytes& out) const {
    check_stride(question);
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
      tally_kept(state, plans, summary);
      summary.overflowed_series =
          overflows(state.bundle, state.whole.settled()) ? state.slab.cells : 0;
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
      const size_t cells = std::min<size_t>(kTileCells, state.slab.cells - tile * kTileCells);
      read(state, tile * kTileCells, 1, cells, plans, readings);
      summary.series += cells;
      for (size_t lane = 0; lane < cells; ++lane) {
        const auto low = to_key(minimum[lane]), high = to_key(maximum[lane]);
        summary.unresolved_series += plans[0].rounded && has_few_floats(low, high);
        for (size_t i = 0; i < summary.percentiles.size(); ++i) {
          const Real bound = readings[i][size_t(Plane::kRankErrorBound)][lane];
          PercentileAccuracy& one = summary.percentiles[i];
          tally_bound(bound, {state.slab.step, state.slab.first_cell + tile * kTileCells + lane},
                      one);
          one.outside +=
              spec_.kind == EstimatorKind::kStated && is_outside(bound, spec_.stated.errors[i]);
        }
      }
    }
  }

  void tally_kept(const State& state, std::span<const StatisticPlan<Real>> plans,
                  AccuracySummary& summary) const {
    std::vector<TileReading<Real>> readings(plans.size());
    for (KeptSeries& series : kept_series(state, 0, UINT64_MAX)) {
      std::ranges::sort(series.values);
      const size_t cell = series.cell - state.slab.first_cell;
      read(state, cell - cell % kTileCells, 1, cell % kTileCells + 1, plans, readings);
      for (size_t i = 0; i < summary.percentiles.size(); ++i) {
        const auto plane = [&](Plane p) { return readings[i][size_t(p)][cell % kTileCells]; };
        tally_measured(series.values, plane(Plane::kEstimate), plane(Plane::kLower),
                       plane(Plane::kUpper), i, summary);
      }
    }
  }

  void answer(const State& state, const KeptQuestion& question, Bytes& out) const {
    Encoder(out).put(kept_series(state, question.first_cell, question.end_cell));
  }

  void answer(const State& state, const ConfidenceQuestion& question, Bytes& out) const {
    // A slab without cells may have a state without runs.
    check_ranks(question, spec_.percentiles.size(), state.slab.cells > 0 ? state.runs : UINT64_MAX);
    std::vector<Statistic> statistics;
    for (const double p : spec_.percentiles)
      statistics.push_back({Statistic::Kind::kPercentile, p});
    const auto plans = plans_for(statistics, state.runs, question.rounded);
    std::vector<TileReading<Real>> readings(plans.size());
    std::vector<Confidence> found;
    for (KeptSeries& series : kept_series(state, 0, UINT64_MAX)) {
      auto& [cell, values] = series;
      if (!kept_.is_sampled(cell, state.slab.step)) continue;
      if (!sort_for_confidence(question, series)) continue;
      read(state, cell - state.slab.first_cell - cell % kTileCells, 1, cell % kTileCells + 1, plans,
           readings);
      for (size_t i = 0; i < plans.size(); ++i) {
        const double estimate = question.left_out
                                    ? exact_quantile(values, spec_.percentiles[i])
                                    : readings[i][size_t(Plane::kEstimate)][cell % kTileCells];
        found.push_back(confidence_of(values, question.ranks[i], estimate));
      }
    }
    Encoder(out).put(found);
  }

  std::vector<KeptSeries> kept_series(const State& state, uint64_t first, uint64_t end) const {
    const std::span<const uint32_t> kept = state.kept;
    const Settled& settled = state.whole.settled();
    std::vector<ByteView> backlog;
    std::vector<KeptSeries> found;
    for (size_t i = std::ranges::lower_bound(kept, state.start) - kept.begin();
         i < kept.size() && kept[i] < state.start + state.slab.cells; ++i) {
      const uint64_t cell = state.slab.first_cell + kept[i] - state.start;
      if (cell < first || cell >= end) continue;
      if (found.empty()) backlog = state.whole.backlog();
      KeptSeries& series = found.emplace_back(KeptSeries{.cell = cell});
      for (size_t run = 0; run < state.runs; ++run) {
        Real value;
        std::memcpy(&value,
                    run < settled.runs
                        ? settled.kept.data() + (run * kept.size() + i) * sizeof(Real)
                        : backlog[run - settled.runs].data() + prefix_bytes<Real>(i),
                    sizeof value);
        series.values.push_back(value);
      }
    }
    return found;
  }

  const EstimatorSpec& spec_;
  const Sketch<Real>& sketch_;
  const KeptCells& kept_;
};

}  // namespace

CellsAsked cells_asked(const MapQuestion& question, const Slab& slab) {
  const uint64_t stride = question.stride;
  const uint64_t origin = slab.first_cell;
  const uint64_t end = std::min(question.end_cell, origin + slab.layer(question.layer).cells);
  uint64_t first = question.first_cell;
  if (first < origin) first += (origin - first + stride - 1) / stride * stride;
  if (first >= end) return {};
  return {slab.start_of(question.layer) + first - origin, (end - first + stride - 1) / stride};
}

template <class Real>
std::vector<size_t> answer_from(const EstimatorSpec& spec, const Sketch<Real>& sketch,
                                const KeptCells& kept, const Slab& slab, const SlabState& state,
                                std::span<const Question> questions, Bytes& out) {
  return Answerer<Real>(spec, sketch, kept).answer(slab, state, questions, out);
}
template std::vector<size_t> answer_from(const EstimatorSpec&, const Sketch<float>&,
                                         const KeptCells&, const Slab&, const SlabState&,
                                         std::span<const Question>, Bytes&);
template std::vector<size_t> answer_from(const EstimatorSpec&, const Sketch<double>&,
                                         const KeptCells&, const Slab&, const SlabState&,
                                         std::span<const Question>, Bytes&);

}  // namespace quorra::estimator
