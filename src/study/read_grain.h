#pragma once

#include "estimator/binned/shape.h"
#include "study/field.h"

namespace quorra::study {

// How to cut a large read of a field, so that the ranks do no work twice.
struct ReadGrain {
  // So many steps, from a multiple of this, are stored together. Reading one costs most of what
  // reading them all does.
  uint32_t steps = 1;
  // A read of fewer cells spends too much on finding them.
  size_t cells = 1;
};

inline ReadGrain read_grain(const Field& field) {
  constexpr size_t kStrips = 48;
  if (!field.error) return {};
  return {estimator::binned::kChainSteps, kStrips * estimator::binned::kStripCells};
}

}  // namespace quorra::study
