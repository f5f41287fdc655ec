// The estimator for one series, with no tiles, codes or batches: the oracle for every checker.
#pragma once

#include <span>
#include <vector>

#include "estimator/sketch.h"

namespace quorra {

// What a study must serve for `cell` at `step`, bit for bit, given its values in manifest order.
// One reading for each statistic.
template <class Real>
std::vector<Reading<Real>> reference_readings(const EstimatorSpec& spec, uint64_t cell,
                                              uint32_t step, std::span<const Real> values,
                                              std::span<const Statistic> statistics);

}  // namespace quorra
