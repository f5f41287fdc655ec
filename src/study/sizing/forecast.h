#pragma once

#include <vector>

#include "estimator/accuracy.h"
#include "estimator/estimator.h"

namespace quorra {

// The errors to expect after `runs` runs in random order, from a trial of the study's own estimator
// on a few hundred series of normal values. Takes up to a few seconds.
std::vector<PercentileAccuracy> forecast_accuracy(const EstimatorSpec& spec, uint32_t runs);

}  // namespace quorra
