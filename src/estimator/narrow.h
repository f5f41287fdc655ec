// How a solver's doubles become the values of a float32 field. Intervals and bounds allow for
// exactly this rounding, so every path into a float32 field must use it.
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

namespace quorra::estimator {

// False for NaN, the infinities and anything larger than the largest float.
inline bool fits_float32(double value) {
  return std::abs(value) <= std::numeric_limits<float>::max();
}

// The nearest float, except that only zero becomes zero: a dry cell's interval is then [0, 0].
// Requires fits_float32(value). Gives the same bits in a solver that flushes subnormals to zero.
// Raises FE_INEXACT if, and only if, it changes the value.
inline float narrow(double value) {
  if (std::abs(value) >= std::numeric_limits<float>::min()) [[likely]] {
    return static_cast<float>(value);
  }
  const auto bits = std::bit_cast<uint64_t>(value);
  if (bits << 1 == 0) return 0;
  const double steps = std::abs(value) * 0x1p149;
  const auto whole = static_cast<uint32_t>(steps);
  const uint32_t subnormal = whole + (steps - whole >= 0.5);
  const auto sign = static_cast<uint32_t>(bits >> 63 << 31);
  return std::bit_cast<float>(sign | (subnormal == 0 ? 1 : subnormal));
}

}  // namespace quorra::estimator
