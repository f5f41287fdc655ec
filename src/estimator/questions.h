// What an estimator can be asked about one slab, and the form of each answer.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <variant>
#include <vector>

#include "estimator/confidence.h"
#include "estimator/moments/regression.h"
#include "estimator/slab.h"
#include "estimator/statistic.h"
#include "platform/base/codec.h"

namespace quorra::estimator {

// The four figures that can be read for any statistic: its estimate, the interval that holds the
// exact value, and a bound on the rank error, or for moments and sensitivity the margin. An
// estimator cannot be asked for the last two, the interval for the true value: readers derive them,
// with confidence.h.
enum class Plane : uint8_t {
  kEstimate,
  kLower,
  kUpper,
  kRankErrorBound,
  kConfidenceLower,
  kConfidenceUpper,
};
constexpr bool is_confidence(Plane plane) { return plane >= Plane::kConfidenceLower; }

// Answered with values in the field's precision, laid out as [statistic][plane][cell], for the
// slab's cells in [first_cell, end_cell) that are a multiple of `stride` from first_cell.
struct MapQuestion {
  std::vector<Statistic> statistics;
  std::vector<Plane> planes;
  uint64_t first_cell = 0;
  uint64_t end_cell = 0;
  uint32_t stride = 1;
  bool rounded = false;   // narrow() has changed some of the field's values
  Regression regression;  // of the state's runs, if a statistic needs sensitivity
  QUORRA_FIELDS(statistics, planes, first_cell, end_cell, stride, rounded, regression)
  uint32_t layer = 0;  // every kind of question is about one layer of a bundle
};

// Those of one slab. The stride is not 0.
struct CellsAsked {
  size_t first = 0;  // from the slab's own first
  size_t count = 0;
};
CellsAsked cells_asked(const MapQuestion& question, const Slab& slab);

// Answered with an encoded AccuracySummary: bounds from every `stride`-th tile, and the real error
// of the series that keep their values.
struct AccuracyQuestion {
  uint32_t stride = 1;
  bool rounded = false;  // as in MapQuestion
  QUORRA_FIELDS(stride, rounded)
  uint32_t layer = 0;
};

// Answered with an encoded std::vector<KeptSeries>, of those in [first_cell, end_cell).
struct KeptQuestion {
  uint64_t first_cell = 0;
  uint64_t end_cell = 0;
  QUORRA_FIELDS(first_cell, end_cell)
  uint32_t layer = 0;
};
struct KeptSeries {
  uint64_t cell = 0;
  std::vector<double> values;  // in manifest order
  QUORRA_FIELDS(cell, values)

  void leave_out(std::span<const uint32_t> ascending_places);
};

// Answered with an encoded std::vector<Confidence>, as [series][percentile of the study], for the
// series of the random sample that vary.
struct ConfidenceQuestion {
  std::vector<ConfidenceRanks> ranks;  // for each percentile
  bool rounded = false;                // as in MapQuestion
  // For a kept field, whose maps are exact: the places of the runs that they leave out, ascending.
  std::optional<std::vector<uint32_t>> left_out;
  // A binned field answers for only one in so many of those series, which chance picks.
  uint32_t thinning = 1;
  QUORRA_FIELDS(ranks, rounded, left_out, thinning)
  uint32_t layer = 0;
};
struct Confidence {
  double lower = 0;     // the value of that rank, or infinite
  double estimate = 0;  // as in the map
  double upper = 0;
  QUORRA_FIELDS(lower, estimate, upper)
};

using Question = std::variant<MapQuestion, AccuracyQuestion, KeptQuestion, ConfidenceQuestion>;

}  // namespace quorra::estimator
