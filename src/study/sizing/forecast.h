#pragma once

#include <vector>

#include "estimator/accuracy.h"
#include "study/layout.h"

namespace quorra::study {

// The errors to expect after `runs` runs in random order, from a trial of the study's own estimator
// on a few hundred series of normal values. Takes up to a few seconds.
std::vector<estimator::PercentileAccuracy> forecast_accuracy(const estimator::EstimatorSpec& spec,
                                                             uint32_t runs);

// The share by which a stated error's markers outgrow their plan, if a fifth of the runs, with like
// values, fail and are retried at the end. It is from such a trial too, and 0 for other estimators.
double forecast_overflow(const Layout& layout, uint32_t runs);

}  // namespace quorra::study
