// The supplement for moments and sensitivity. Each value is logged as a level (levels.h), and a
// series keeps sums of what its levels stand for (sums.h), from which reading.h works out the rest.
#pragma once

#include "estimator/supplement.h"

namespace quorra::estimator::moments {

// With sensitivity, if the spec has inputs.
std::unique_ptr<const Supplement> make_supplement(const EstimatorSpec& spec, Precision precision);

// What a series takes in memory, at most; and about what a value adds to the log.
size_t bytes_per_series(Precision precision, size_t inputs);
constexpr double kLogBytesPerValue = 1.05;

}  // namespace quorra::estimator::moments
