#include "estimator/confidence.h"

#include <algorithm>
#include <boost/math/distributions/binomial.hpp>

namespace quorra::estimator {

// The number of runs below the true percentile is binomial, whatever their distribution.
ConfidenceRanks confidence_ranks(double percentile, uint32_t counted, uint32_t uncounted) {
  const uint32_t runs = counted + uncounted;
  const boost::math::binomial below(runs, percentile / 100);
  const auto point = [&](double share) {
    uint32_t low = 0;
    for (uint32_t high = runs; low < high;) {
      const uint32_t middle = low + (high - low) / 2;
      cdf(below, middle) < share ? low = middle + 1 : high = middle;
    }
    return low;
  };
  const uint32_t lower = point((1 - kConfidence) / 2), upper = point((1 + kConfidence) / 2) + 1;
  // The uncounted runs may all be below the one limit, or all above the other.
  return {lower - std::min(lower, uncounted), upper <= counted ? upper : 0};
}

}  // namespace quorra::estimator
