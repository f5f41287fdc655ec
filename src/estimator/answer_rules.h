// What the answers of every kind of field have in common. The checks throw UserError.
#pragma once

#include "estimator/accuracy.h"
#include "estimator/questions.h"

namespace quorra::estimator {

// It must be a percentile, an extreme or an exceedance.
void check_ranked(const Statistic& statistic);
void check_planes_and_stride(const MapQuestion& question);
void check_stride(const AccuracyQuestion& question);
void check_ranks(const ConfidenceQuestion& question, size_t percentiles, uint64_t runs);

// Whether a series with these keys for its extremes varies, but over so few floats that rounding
// alone can cost a percentile point of rank error.
constexpr bool has_few_floats(int64_t low, int64_t high) { return low < high && high - 256 < low; }

// Series are given in ascending order.
void tally_bound(double bound, SeriesPlace place, PercentileAccuracy& accuracy);
// For a series that keeps its values, and the `index`-th of the summary's percentiles.
void tally_measured(std::span<const double> sorted, double estimate, double lower, double upper,
                    size_t index, AccuracySummary& summary);

// Leaves out the runs that the question does, and sorts the rest. Returns whether they vary.
bool sort_for_confidence(const ConfidenceQuestion& question, KeptSeries& series);
Confidence confidence_of(std::span<const double> sorted, ConfidenceRanks ranks, double estimate);

}  // namespace quorra::estimator
