#include "study/sizing/forecast.h"

#include <algorithm>
#include <cstring>
#include <random>

#include "estimator/estimator.h"
#include "study/state_memory.h"

namespace quorra::study {
namespace {

constexpr uint32_t kSeries = 256;
constexpr uint32_t kMostTrialRuns = 100'000;  // errors only shrink with more

// The most that a series takes, if its values between these two come after all the others.
template <class Real>
double peak_after_retry(const estimator::EstimatorSpec& spec, uint32_t runs, Real from, Real to) {
  const estimator::Slab slab{.cells = 2 * estimator::kTileCells};
  std::vector<Real> values(size_t{runs} * slab.cells), series(runs);
  std::mt19937 random;
  for (uint32_t cell = 0; cell < slab.cells; ++cell) {
    std::ranges::generate(series, [&] { return std::normal_distribution<Real>()(random); });
    std::ranges::stable_partition(series, [&](Real x) { return x < from || x > to; });
    for (size_t run = 0; run < runs; ++run) values[run * slab.cells + cell] = series[run];
  }
  using enum estimator::Precision;
  const auto estimator = estimator::make_estimator(spec, sizeof(Real) == 4 ? kFloat32 : kFloat64);
  estimator::SlabState state;
  estimator::Foresight foresight;
  size_t peak = 0;
  while (state.runs() < runs) {
    std::vector<const std::byte*> block;
    for (size_t run = state.runs(); run < std::min(estimator->next_round(0, state.runs()), runs);
         ++run)
      block.push_back(reinterpret_cast<const std::byte*>(&values[run * slab.cells]));
    Bytes codes;
    state = estimator->fold(slab, state, estimator::RunList(block, state.runs()), foresight, codes);
    peak = std::max(peak, marker_bytes(state));
  }
  return double(peak) / slab.cells;
}

template <class Real>
double overflow_of(const Layout& layout, const Field& field, uint32_t runs) {
  const double planned = planned_markers(layout, field, runs),
               most = beyond_slots(layout, field, runs).overflow;
  if (most == 0) return 0;
  constexpr double kOtherData = 1.1;
  constexpr uint32_t kMostRuns = 20'000;
  estimator::EstimatorSpec spec = layout.estimator;
  spec.gauges.clear();
  double peak = 0;
  // The lowest, the middle and the highest fifth.
  for (const auto& [from, to] : {std::pair{-9.0, -0.84}, {-0.25, 0.25}, {0.84, 9.0}})
    peak = std::max(peak, peak_after_retry<Real>(
                              spec, std::min(layout.scenarios.draws(runs), kMostRuns), from, to));
  const double all = kOtherData * peak * double(layout.places[field.place].cells) * field.steps;
  return std::clamp(all - planned, 0.0, most) / planned;
}

}  // namespace

double forecast_overflow(const Layout& layout, uint32_t runs) {
  const Field& largest = *std::ranges::max_element(
      layout.fields, {}, [&](const Field& field) { return planned_markers(layout, field, runs); });
  return largest.precision == estimator::Precision::kFloat64
             ? overflow_of<double>(layout, largest, runs)
             : overflow_of<float>(layout, largest, runs);
}

std::vector<estimator::PercentileAccuracy> forecast_accuracy(const estimator::EstimatorSpec& spec,
                                                             uint32_t runs) {
  runs = std::min(runs, kMostTrialRuns);
  std::vector<float> values(size_t{runs} * kSeries);
  std::ranges::generate(
      values, [random = std::mt19937(), normal = std::normal_distribution<float>()]() mutable {
        return normal(random);
      });
  std::vector<const std::byte*> rows;
  for (uint32_t run = 0; run < runs; ++run) {
    rows.push_back(reinterpret_cast<const std::byte*>(&values[size_t{run} * kSeries]));
  }

  const auto estimator = estimator::make_estimator(spec, estimator::Precision::kFloat32);
  const estimator::Slab slab{.cells = kSeries};
  const estimator::SlabState state = estimator::state_of(*estimator, slab, rows);

  std::vector<estimator::PercentileAccuracy> forecast;
  estimator::MapQuestion question{
      .planes = {estimator::Plane::kEstimate, estimator::Plane::kRankErrorBound},
      .end_cell = kSeries};
  for (const double percentile : spec.percentiles) {
    forecast.push_back({percentile});
    question.statistics.push_back({estimator::Statistic::Kind::kPercentile, percentile});
  }
  Bytes answer;
  estimator->answer(slab, state, {{question}}, answer);
  std::vector<float> maps(answer.size() / sizeof(float));
  std::memcpy(maps.data(), answer.data(), answer.size());

  std::vector<double> sorted(runs);
  for (uint32_t cell = 0; cell < kSeries; ++cell) {
    for (uint32_t run = 0; run < runs; ++run) sorted[run] = values[size_t{run} * kSeries + cell];
    std::ranges::sort(sorted);
    for (size_t p = 0; p < forecast.size(); ++p) {
      const float* planes = &maps[2 * p * kSeries];
      forecast[p].measured.add(estimator::rank_error(sorted, forecast[p].percentile, planes[cell]));
      forecast[p].bound.add(planes[kSeries + cell]);
    }
  }
  return forecast;
}

}  // namespace quorra::study
