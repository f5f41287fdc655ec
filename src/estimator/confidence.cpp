#include "estimator/confidence.h"

#include <algorithm>
#include <boost/math/distributions/binomial.hpp>

namespace quorra::estimator {

// The number of draws below the true percentile is binomial, whatever their distribution.
ConfidenceRanks confidence_ranks(double percentile, uint32_t counted, uint32_t uncounted,
                                 uint32_t runs_per_draw) {
  const uint32_t runs = counted + uncounted, draws = runs / runs_per_draw;
  const boost::math::binomial below(draws, percentile / 100);
  const auto point = [&](double share) {
    uint32_t low = 0;
    for (uint32_t high = draws; low < high;) {
      const uint32_t middle = low + (high - low) / 2;
      cdf(below, middle) < share ? low = middle + 1 : high = middle;
    }
    return low;
  };
  // From the first run of the one draw, to the last of the other.
  const uint32_t first = point((1 - kConfidence) / 2), last = point((1 + kConfidence) / 2) + 1;
  const uint32_t lower = first > 0 ? (first - 1) * runs_per_draw + 1 : 0;
  const uint32_t upper = last * runs_per_draw + runs % runs_per_draw;
  // The uncounted runs may all be below the one limit, or all above the other.
  return {lower - std::min(lower, uncounted), upper <= counted ? upper : 0};
}

// The slack is for the rounding of equal weights.
EqualRuns equal_runs(double counted_weight, double heaviest, double missing) {
  if (counted_weight == 0) return {};
  const double runs = std::floor(counted_weight / heaviest + 1e-6);
  return {uint32_t(runs), uint32_t(std::min(std::ceil(runs * missing / counted_weight), 1e9))};
}

}  // namespace quorra::estimator
