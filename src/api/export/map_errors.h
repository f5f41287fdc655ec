// How far off one epoch's maps could be, in their fields' own units
// (docs/reference/accuracy.md#how-far-off-could-a-map-be).
#pragma once

#include <optional>
#include <string>
#include <vector>

namespace quorra::api {

// Each series' error is the distance from its estimate to the further end of an interval.
struct ErrorInValue {
  double typical = 0;  // the median, over the series whose estimate is wet
  double worst = 0;
  uint64_t cell = 0;  // of the worst
  uint32_t step = 0;
  // Series that have no such distance, since their interval reaches a dry mark or "never".
  uint64_t open_series = 0;
};

struct StatisticErrors {
  std::string statistic;                  // as /v1/maps names it
  std::optional<ErrorInValue> estimator;  // a return level has none
  ErrorInValue sampling;
  bool lacks_lower_limit = false, lacks_upper_limit = false;  // `sampling` then means nothing
  // The study's run count at which the sampling error would be halved, or would first have both
  // limits. 0 if more runs would not do that, or if it cannot be told.
  uint64_t runs_needed = 0;
};

// Of one field, in one scenario and with one set of weights.
struct MapErrors {
  std::string field, units;
  std::string choice;  // which scenario and weights, if there are several
  bool has_steps = false;
  uint64_t series = 0, series_read = 0;
  std::vector<StatisticErrors> statistics;
};

}  // namespace quorra::api
