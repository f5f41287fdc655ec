#pragma once

#include "platform/base/codec.h"

namespace quorra::estimator {

// Every percentile x of a field is given to within max(absolute, relative * |x|).
struct ErrorInUnits {
  double absolute = 0;  // in the field's units; above 0
  double relative = 0;

  bool operator==(const ErrorInUnits&) const = default;
  QUORRA_FIELDS(absolute, relative)
};

}  // namespace quorra::estimator
