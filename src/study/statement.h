// What a study that states its error promises, in words that its owner can sign.
#pragma once

#include <string>

#include "estimator/estimator.h"

namespace quorra::study {

// The promise and its assumptions, as a paragraph on one line. Empty unless an error is stated.
std::string error_statement(const estimator::EstimatorSpec& spec);

}  // namespace quorra::study
