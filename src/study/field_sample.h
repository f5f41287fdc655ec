// What some runs have shown of a field's values, from which its costs and a fitting error follow.
// See journal/planning-binned-fields.md.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <vector>

#include "estimator/binned/error.h"

namespace quorra::study {

struct FieldSample {
  static constexpr std::array<double, 9> kPercentiles = {0, 1, 5, 25, 50, 75, 95, 99, 100};
  static constexpr uint32_t kFewestRunsToAdvise = 16;
  // One series at those percentiles. A dry mark, or a time that never comes, is NaN.
  using Profile = std::array<double, kPercentiles.size()>;

  uint32_t runs = 0;         // of one scenario
  uint64_t series = 0;       // how many were looked at, all over the field
  std::vector<Profile> wet;  // those of them in which some run was not dry
  // If the field was binned: its error, and one run's codes for each series, wet or not, in bytes.
  std::optional<estimator::ErrorInUnits> error;
  std::optional<double> code_bytes;

  static bool is_wet(double value) { return value < 0 || value > 0; }
  double ever_wet_share() const { return series > 0 ? double(wet.size()) / double(series) : 0; }
  // Of one run's values. It errs upwards.
  double run_wet_share() const;
  // Whether different runs mostly wet different series.
  bool is_seldom_wet() const { return run_wet_share() <= 0.15 * ever_wet_share(); }

  // These two are means over all series, for a binned field with that error.
  double bytes_of_run(estimator::ErrorInUnits error) const;
  double bytes_of_histogram(estimator::ErrorInUnits error, uint32_t final_runs) const;
  // Likewise, if an average run attaches only the share `reach` of the cells. Few runs then show
  // few of the cells that will be wet, so it goes by the size of their codes.
  double bytes_of_histogram(estimator::ErrorInUnits error, uint32_t final_runs, double reach) const;

  // Whole sentences, with the remedy, if that error is far too fine for these values or coarser
  // than their spread. Usually empty.
  std::string advice(estimator::ErrorInUnits error, const std::string& field,
                     const std::string& units) const;
};

}  // namespace quorra::study
