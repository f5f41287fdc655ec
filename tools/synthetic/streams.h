// A flood's peak depth, in metres, along winding streams. An ordinary event wets about 5% of the
// ground that it reaches. It is a picture, not a solution of any equation.
//
// The pattern goes by a cell's row and column, so it is as rough in a small study as in a large
// one. The depth rises with valley.h's severity.
#pragma once

#include "synthetic/portable_math.h"

namespace quorra::synthetic::streams {

inline float depth(uint32_t row, uint32_t column, float severity) {
  const float bend = 0.1f * sine(turns<701>(row)) + 0.02f * sine(turns<89>(row));
  const float from_stream = std::fabs(sine(turns<1201>(column) + bend));  // two in each cycle
  const float ground = 25 * from_stream + 0.25f * uniform(mix32(row * 0x9e3779b9 + column));
  return larger(2 * exponential(0.4f * severity) - ground, 0);
}

}  // namespace quorra::synthetic::streams
