#pragma once

#include <vector>

#include "estimator/accuracy.h"
#include "estimator/estimator.h"

namespace quorra::study {

// The errors to expect after `runs` runs in random order, from a trial of the study's own estimator
// on a few hundred series of normal values. Takes up to a few seconds.
std::vector<estimator::PercentileAccuracy> forecast_accuracy(const estimator::EstimatorSpec& spec,
                                                             uint32_t runs);

}  // namespace quorra::study
