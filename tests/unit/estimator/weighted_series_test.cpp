#include "estimator/weighted_series.h"

#include <gtest/gtest.h>

#include <random>

namespace quorra::estimator {
namespace {

using Series = WeightedSeries<double>;
using Kind = Statistic::Kind;

Series::Figures read(const Statistic& statistic, const std::vector<double>& values,
                     const std::vector<double>& rates) {
  std::vector<Series::Wet> wet(values.size());
  for (uint32_t run = 0; run < wet.size(); ++run) wet[run] = {to_key(values[run]), run};
  Series series({.planes = {Plane::kConfidenceLower}}, Weighting::of(rates), rates.size());
  series.assign(wet, 0);
  return series.read(statistic);
}

TEST(WeightedSeries, TheRoundingOfDecimalWeightsDecidesNoTie) {
  EXPECT_EQ(read({Kind::kPercentile, 50}, {1, 2, 3}, {0.3, 0.1, 0.2})[0], 1);
  EXPECT_EQ(read({Kind::kLevel, 100}, {1, 2, 3, 4}, std::vector(4, 0.003333333))[0], 2);
  EXPECT_EQ(read({Kind::kMaximum}, {1, 2}, {1, 1e-300})[0], 2);
}

// A catalogue of 5,000 years, with an event a year whose depth is exponential.
TEST(WeightedSeries, ALevelsIntervalCoversTheTruthAboutAsOftenAsItSays) {
  constexpr int kYears = 5000, kTrials = 300;
  std::mt19937_64 random(1);
  int covered = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    std::vector<double> depths(std::poisson_distribution<size_t>{kYears}(random));
    for (double& depth : depths) depth = std::exponential_distribution<>()(random);
    const auto found = read({Kind::kLevel, 100}, depths, std::vector(depths.size(), 1.0 / kYears));
    covered += found[size_t(Plane::kConfidenceLower)] <= std::log(100) &&
               found[size_t(Plane::kConfidenceUpper)] >= std::log(100);
  }
  EXPECT_NEAR(1.0 * covered / kTrials, 0.955, 0.035);
}

}  // namespace
}  // namespace quorra::estimator
