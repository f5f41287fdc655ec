// The confidence intervals that a study's percentiles will have once all its runs have counted.
#pragma once

#include <string>
#include <vector>

#include "estimator/confidence.h"
#include "study/study.h"

namespace quorra::study {

struct SamplingError {
  std::string weights;                            // the set; empty if the runs count equally
  std::string scenario;                           // of a set, if the study has several
  uint32_t runs = 0;                              // equal ones, among which the ranks are
  std::vector<estimator::ConfidenceRanks> ranks;  // for each of the study's percentiles
};

// One for the unweighted fields, if there are any, and then one for each set of weights in each
// scenario.
std::vector<SamplingError> forecast_sampling_errors(const Study& study);

}  // namespace quorra::study
