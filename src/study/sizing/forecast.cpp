#include "study/sizing/forecast.h"

#include <algorithm>
#include <cstring>
#include <random>

namespace quorra::study {
namespace {

constexpr uint32_t kSeries = 256;
constexpr uint32_t kMostTrialRuns = 100'000;  // errors only shrink with more

}  // namespace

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
