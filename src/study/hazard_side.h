// Which end of a field's values is the hazard (journal/weights.md).
#pragma once

#include "estimator/weighting.h"
#include "study/field.h"

namespace quorra::study {

// The sooner water comes, the worse; and whoever asks for each run's lowest value fears a low one.
inline estimator::Side hazard_side(const Field& field) {
  using enum Derivation::Kind;
  const auto kind = field.derived ? field.derived->kind : kPeak;
  const bool low = kind == kArrivalTime || kind == kTimeOfPeak || kind == kLowest;
  return low ? estimator::Side::kLow : estimator::Side::kHigh;
}

}  // namespace quorra::study
