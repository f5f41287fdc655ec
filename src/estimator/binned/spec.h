// A binned field has an error in its own units. A value's code is its bin on a scale that all cells
// share, so the solver's library can make it without any state (parts.h). A rank logs the codes as
// they came, and from time to time counts them into an exact histogram for each cell (summaries.h).
#pragma once

#include "estimator/binned/error.h"
#include "estimator/slab.h"
#include "estimator/spec.h"

namespace quorra::estimator::binned {

// All that decides a field's codes and summaries. Fixed for the life of a study.
struct Spec {
  ErrorInUnits error;
  Precision precision = Precision::kFloat32;
  // What most cells have if no water comes: 0, the stored dry mark or the stored "never". It costs
  // next to nothing, and ranks as its number.
  double dry = 0;
  // Each of these has a bin to itself, so it is given exactly and no other value is taken for it.
  // So have 0 and `dry`.
  std::vector<double> exact;
  // For the percentiles, the thresholds, the gauges, the sample, the moments and the inputs. Its
  // kind, its stated error and its scenarios are not used.
  EstimatorSpec options;
  // No value but the dry one is greater, as no time is later than a run's last step. The bin that
  // holds it is read as if it ended there. It changes no code.
  std::optional<double> greatest;
};

}  // namespace quorra::estimator::binned
