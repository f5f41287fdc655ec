// Sensitivity regresses each series on polynomials in each input's quantile. All series have the
// same runs, so all but the last step of that is done once, from the manifest.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::estimator {

// The share of an input's distribution that lies below one run's value, in 65,536ths.
using Quantile = uint16_t;

constexpr size_t kDegree = 6;
constexpr size_t kMostInputs = 20;

// Legendre's, of degrees 1 to kDegree. Each has a variance of 1 if the quantiles are even.
std::array<float, kDegree> polynomials_at(Quantile quantile);

// A term is one polynomial of one input. Matrices are by rows.
struct Regression {
  uint32_t runs = 0;
  std::vector<double> means;  // of each term, over the runs
  // For each input, kDegree rows, which combine its polynomials into ones that are orthonormal over
  // its distribution. An input with only a few values needs fewer, and the other rows are 0.
  std::vector<double> orthonormal;
  // Of those terms' matrix of sums of products. Empty while there are too few runs.
  std::vector<double> inverse;
  // For each input, two rows: those terms at its lowest quantile, and at its highest.
  std::vector<double> ends;
  // For each input, its strongest correlation with a column of the table that is no input.
  std::vector<double> confounding;
  // For each input, a matrix that gives the sum of squares that it explains: alone, from its terms'
  // sums of products; and beyond all the others, from their slopes. Both are empty if the inputs
  // are known to be independent, as they are unless two come from a table.
  std::vector<double> alone, beyond_others;
  QUORRA_FIELDS(runs, means, orthonormal, inverse, ends, confounding, alone, beyond_others)

  bool fits(size_t inputs) const;
};

// The fewest runs that give shares.
constexpr uint32_t fewest_runs_for(size_t inputs) { return 2 * (kDegree * inputs + 1); }

}  // namespace quorra::estimator
