// How a solver's doubles become the values of a float32 field. Intervals and bounds allow for
// exactly this rounding, so every path into a float32 field must use it.
//
// Runs that share a float may have sent different doubles, which a bound must allow for. But the
// float of a round number, such as 0, 0.1 or 101325, is given to no other value. Runs that share
// one of those really are equal (journal/rounding.md).
#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <limits>

namespace quorra {

// Round numbers are the multiples of 1000 / `per_thousand`, in the first range that holds them.
// Their floats are at least 15 steps apart.
struct RoundRange {
  double below;
  double per_thousand;
};
constexpr RoundRange kRoundRanges[] = {{1e-2, 1e9}, {1e3, 1e6}, {1e6, 1e3}, {1e9, 1}};

// The double for the round number that is nearest to `value`; 0 beyond the last range.
inline double nearest_round_number(float value) {
  for (const auto [below, per_thousand] : kRoundRanges) {
    if (std::abs(value) < below) return std::rint(value * per_thousand * 1e-3) * 1e3 / per_thousand;
  }
  return 0;
}

inline bool is_round(float value) {
  return static_cast<float>(nearest_round_number(value)) == value;
}

// False for NaN, the infinities and anything larger than the largest float.
inline bool fits_float32(double value) {
  return std::abs(value) <= std::numeric_limits<float>::max();
}

// The nearest float; or the one on the value's other side, if the nearest is a round number's and
// `value` is neither that number nor that float.
// Requires fits_float32(value). Gives the same bits in a solver that flushes subnormals to zero.
inline float narrow(double value) {
  if (std::abs(value) >= std::numeric_limits<float>::min()) [[likely]] {
    const auto nearest = static_cast<float>(value);
    if (value == nearest || !is_round(nearest) || value == nearest_round_number(nearest)) {
      return nearest;
    }
    return std::nextafter(nearest, value < nearest ? -INFINITY : INFINITY);
  }
  const auto bits = std::bit_cast<uint64_t>(value);
  if (bits << 1 == 0) return 0;
  const auto subnormal = static_cast<uint32_t>(std::abs(value) * 0x1p149 + 0.5);
  const auto sign = static_cast<uint32_t>(bits >> 63 << 31);
  return std::bit_cast<float>(sign | (subnormal == 0 ? 1 : subnormal));
}

}  // namespace quorra
