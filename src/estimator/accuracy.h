// The error statement: what is guaranteed, and what was measured (docs/reference/accuracy.md).
// Rank errors are fractions of the manifest: 0.01 is one percentile point.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "estimator/binned/error.h"
#include "platform/base/codec.h"

namespace quorra::estimator {

// Errors of many series. Sums are integers, so the order of merging changes nothing.
struct ErrorTally {
  uint64_t count = 0;
  uint64_t billionths = 0;  // the sum
  double worst = 0;
  QUORRA_FIELDS(count, billionths, worst)

  void add(double error);
  void merge(const ErrorTally& other);
  double mean() const;  // 0 if there are none
};

struct SeriesPlace {
  uint32_t step = 0;
  uint64_t cell = 0;
  auto operator<=>(const SeriesPlace&) const = default;
  QUORRA_FIELDS(step, cell)
};

struct PercentileAccuracy {
  double percentile = 0;
  ErrorTally bound;     // the guaranteed rank error of the series examined, unless at resolution
  ErrorTally measured;  // the real rank error of the series that keep their values
  uint64_t at_resolution = 0;  // how many of the series examined have the bound kAtResolution
  uint64_t outside = 0;        // and how many have a bound beyond the stated error, if there is one
  SeriesPlace worst;           // the first with bound.worst
  // For a field that has an error in its own units, of the series that keep their values: the real
  // error as a share of the one that is allowed, and the largest real error in those units.
  ErrorTally of_allowed;
  double worst_in_units = 0;
  QUORRA_FIELDS(percentile, bound, measured, at_resolution, outside, worst, of_allowed,
                worst_in_units)

  // Counts one such series, also in `outside` if it is too far off.
  void measure_in_units(double estimate, double exact, ErrorInUnits allowed);
  void merge(const PercentileAccuracy& other);
};

// The answer to an AccuracyQuestion. A default-constructed summary merges with any other.
struct AccuracySummary {
  bool guaranteed = true;  // false for the compact estimator, whose bounds are only its extremes
  uint64_t series = 0;     // how many were examined
  // Those that vary, but were rounded to so few floats that float64 would say more.
  uint64_t unresolved_series = 0;
  uint64_t broken_intervals = 0;                // among the kept series; anything but 0 is a bug
  std::vector<PercentileAccuracy> percentiles;  // the study's, in order
  uint64_t overflowed_series = 0;               // of all series, examined or not
  QUORRA_FIELDS(guaranteed, series, unresolved_series, broken_intervals, percentiles,
                overflowed_series)

  // Throws CorruptData if the two are about different percentiles.
  void merge(const AccuracySummary& other);
};

// ceil(percentile / 100 * runs), and at least 1. Percentiles count to six decimal places.
constexpr uint32_t target_rank(double percentile, uint32_t runs) {
  constexpr uint64_t kWhole = 100'000'000;
  const uint64_t share = static_cast<uint32_t>(percentile * 1e6 + 0.5);
  return std::max<uint32_t>(1, (share * runs + kWhole - 1) / kWhole);
}

// The target_rank()-th of `sorted`, which is ascending and not empty.
double exact_quantile(std::span<const double> sorted, double percentile);

// The distance from percentile / 100 to [share below `estimate`, share at or below it].
double rank_error(std::span<const double> sorted, double percentile, double estimate);

}  // namespace quorra::estimator
