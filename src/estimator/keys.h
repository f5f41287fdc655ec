// A key is an integer in the order of the float that it stands for, with -0 equal to +0.
// Neighbouring floats have neighbouring keys, so "just below x" is key - 1.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <type_traits>

namespace quorra::estimator {

template <class Real>
using KeyOf = std::conditional_t<sizeof(Real) == 4, int32_t, int64_t>;

template <class Real>
constexpr auto kLargestKey = std::bit_cast<KeyOf<Real>>(std::numeric_limits<Real>::max());

template <class Real>
KeyOf<Real> to_key(Real value) {
  const auto bits = std::bit_cast<KeyOf<Real>>(value);
  return bits < 0 ? -(bits & std::numeric_limits<KeyOf<Real>>::max()) : bits;
}

// Keys beyond the finite range give the nearest finite value.
template <class Real>
Real to_value(KeyOf<Real> key) {
  const auto magnitude = std::bit_cast<Real>(std::min(key < 0 ? -key : key, kLargestKey<Real>));
  return key < 0 ? -magnitude : magnitude;
}

}  // namespace quorra::estimator
