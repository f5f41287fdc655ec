#pragma once

#include "estimator/estimator.h"

namespace quorra::estimator {

// Keeps a state of `each` for every scenario, with the bits that it would have if that scenario's
// runs were a study by themselves.
std::unique_ptr<const Estimator> by_scenario(const Scenarios& scenarios,
                                             std::unique_ptr<const Estimator> each);

}  // namespace quorra::estimator
