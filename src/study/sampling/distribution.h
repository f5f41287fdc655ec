#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <vector>

namespace quorra::study {

// The law of one uncertain input, restricted to [min, max].
struct Distribution {
  enum class Kind : uint8_t {
    kUniform,       // min and max must be finite
    kNormal,        // location is the mean, and scale the standard deviation
    kLognormal,     // location is the median, and scale the standard deviation of the logarithm
    kExtremeValue,  // generalised: shape 0 is Gumbel's, and a positive one has a heavy upper tail
    kTriangular,    // location is the mode; min and max must be finite
    kLogPearson3,   // the mean, standard deviation and skewness of the logarithm to base 10
    kBeta,          // on [min, max]; shape is alpha, and second_shape is beta
    kDiscrete,      // one of `values`; its quantile is a place among them
  };

  Kind kind = Kind::kUniform;
  double location = 0;
  double scale = 1;
  double shape = 0;
  double min = -std::numeric_limits<double>::infinity();
  double max = std::numeric_limits<double>::infinity();
  double second_shape = 0;
  std::vector<std::string> values;  // as the solver is given them
  std::vector<double> cumulative;   // the probability of each, and those before it; the last is 1

  // The probability that the unrestricted law gives to [min, max].
  double mass() const;
  // The value below which a share `p` of the draws fall. Needs 0 < p < 1, and some mass().
  double quantile(double p) const;
  // That value, as the solver is given it.
  std::string text_at(double p) const;
};

}  // namespace quorra::study
