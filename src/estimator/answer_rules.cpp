#include "estimator/answer_rules.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "estimator/statistic_plan.h"

namespace quorra::estimator {

void check_ranked(const Statistic& statistic) {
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
    default:
      throw UserError("the question names a statistic that the field does not keep.");
  }
}

void check_planes_and_stride(const MapQuestion& question) {
  for (const Plane plane : question.planes) {
    if (plane > Plane::kRankErrorBound) throw UserError("the question names an unknown plane.");
  }
  if (question.stride == 0) throw UserError("a stride of 0 selects no cells. Use 1 or more.");
}

void check_stride(const AccuracyQuestion& question) {
  if (question.stride == 0) throw UserError("a stride of 0 selects no tiles. Use 1 or more.");
}

void check_ranks(const ConfidenceQuestion& question, size_t percentiles, uint64_t runs) {
  const size_t left_out = question.left_out ? question.left_out->size() : 0;
  const auto exist = [&](ConfidenceRanks two) {
    return std::max(two.lower, two.upper) + left_out <= runs;
  };
  if (question.ranks.size() != percentiles || !std::ranges::all_of(question.ranks, exist))
    throw UserError("the question's ranks do not fit the study.");
}

void tally_bound(double bound, SeriesPlace place, PercentileAccuracy& accuracy) {
  if (bound == kAtResolution<double>) {
    ++accuracy.at_resolution;
    return;
  }
  if (accuracy.bound.count == 0 || bound > accuracy.bound.worst) accuracy.worst = place;
  accuracy.bound.add(bound);
}

void tally_measured(std::span<const double> sorted, double estimate, double lower, double upper,
                    size_t index, AccuracySummary& summary) {
  PercentileAccuracy& accuracy = summary.percentiles[index];
  const double exact = exact_quantile(sorted, accuracy.percentile);
  summary.broken_intervals += exact < lower || exact > upper;
  accuracy.measured.add(rank_error(sorted, accuracy.percentile, estimate));
}

void KeptSeries::leave_out(std::span<const uint32_t> ascending_places) {
  size_t kept = 0;
  for (size_t place = 0; place < values.size(); ++place) {
    if (!std::ranges::binary_search(ascending_places, place)) values[kept++] = values[place];
  }
  values.resize(kept);
}

bool sort_for_confidence(const ConfidenceQuestion& question, KeptSeries& series) {
  if (question.left_out) series.leave_out(*question.left_out);
  std::ranges::sort(series.values);
  return !series.values.empty() && series.values.front() != series.values.back();
}

Confidence confidence_of(std::span<const double> sorted, ConfidenceRanks ranks, double estimate) {
  return {ranks.lower > 0 ? sorted[ranks.lower - 1] : -INFINITY, estimate,
          ranks.upper > 0 ? sorted[ranks.upper - 1] : INFINITY};
}

}  // namespace quorra::estimator
