#include "estimator/accuracy.h"

#include <algorithm>
#include <cmath>

namespace quorra::estimator {

void ErrorTally::add(double error) {
  merge({.count = 1, .billionths = static_cast<uint64_t>(error * 1e9 + 0.5), .worst = error});
}

void ErrorTally::merge(const ErrorTally& other) {
  count += other.count;
  billionths += other.billionths;
  worst = std::max(worst, other.worst);
}

double ErrorTally::mean() const { return count == 0 ? 0 : 1e-9 * billionths / count; }

void PercentileAccuracy::measure_in_units(double estimate, double exact, ErrorInUnits allowed) {
  constexpr double kLargestShare = 1000;  // so that the tally's sum cannot overflow
  const double error = std::abs(estimate - exact);
  const double most = std::max(allowed.absolute, allowed.relative * std::abs(exact));
  of_allowed.add(std::min(error / most, kLargestShare));
  worst_in_units = std::max(worst_in_units, error);
  outside += error > most;
}

void PercentileAccuracy::merge(const PercentileAccuracy& other) {
  const bool worse =
      other.bound.worst == bound.worst ? other.worst < worst : other.bound.worst > bound.worst;
  if (other.bound.count > 0 && (bound.count == 0 || worse)) worst = other.worst;
  bound.merge(other.bound);
  measured.merge(other.measured);
  at_resolution += other.at_resolution;
  outside += other.outside;
  of_allowed.merge(other.of_allowed);
  worst_in_units = std::max(worst_in_units, other.worst_in_units);
}

void AccuracySummary::merge(const AccuracySummary& other) {
  guaranteed = guaranteed && other.guaranteed;
  series += other.series;
  unresolved_series += other.unresolved_series;
  overflowed_series += other.overflowed_series;
  broken_intervals += other.broken_intervals;
  if (percentiles.empty()) {
    percentiles = other.percentiles;
    return;
  }
  if (other.percentiles.empty()) return;
  if (other.percentiles.size() != percentiles.size()) {
    throw CorruptData("accuracy summaries are about different percentiles");
  }
  for (size_t i = 0; i < percentiles.size(); ++i) percentiles[i].merge(other.percentiles[i]);
}

double exact_quantile(std::span<const double> sorted, double percentile) {
  return sorted[target_rank(percentile, sorted.size()) - 1];
}

double rank_error(std::span<const double> sorted, double percentile, double estimate) {
  const auto [first, end] = std::equal_range(sorted.begin(), sorted.end(), estimate);
  const double runs = sorted.size();
  const double level = percentile / 100;
  return std::max(
      {0.0, (first - sorted.begin()) / runs - level, level - (end - sorted.begin()) / runs});
}

}  // namespace quorra::estimator
