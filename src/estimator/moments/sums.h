// What the series of one tile keep for their moments and their sensitivity.
#pragma once

#include <algorithm>
#include <array>
#include <bit>

#include "estimator/estimator.h"

namespace quorra::estimator::moments {

template <class T>
using Lanes = std::array<T, kTileCells>;

template <class Real>
struct Ranges {
  Lanes<Real> low, high;
};

// The sums are of y = (value - origin) / 2 * scale_of(range). So y is small, and its powers neither
// overflow nor underflow, whatever the field's units. The scale is a power of two, so sums are
// changed to a new one exactly. Values are halved first, since their difference could overflow.
inline double scale_of(double low, double high) {
  const auto exponent = std::bit_cast<int64_t>(high * 0.5 - low * 0.5) >> 52;
  return std::bit_cast<double>((2046 - std::clamp<int64_t>(exponent, 1, 2045)) << 52);
}

template <class Real>
struct Moments {
  Lanes<Real> origin;                   // the first run's value
  std::array<Lanes<double>, 4> powers;  // the sums of y to y^4
};

// For one input: the sums of y times each of its polynomials (regression.h).
using Products = std::array<Lanes<float>, kDegree>;

template <class Real>
struct TileSums {
  Ranges<Real> ranges;
  Moments<Real> moments;
  std::array<Products, kMostInputs> products;
};

}  // namespace quorra::estimator::moments
