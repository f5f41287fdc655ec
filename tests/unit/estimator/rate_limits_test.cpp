#include <gtest/gtest.h>

#include <boost/math/distributions/normal.hpp>
#include <random>

#include "estimator/weighted_series.h"

namespace quorra::estimator {
namespace {

// Of a year's flood, as a standard normal deviate, at a cell that is dry below `ground`. The rest
// of its variance is what the strata know nothing of.
struct Cell {
  double correlation, ground = -9;
};

struct Trials {
  double covered = 0, limited = 0;  // shares of them
  double width = 0;                 // the median
};

// 1,000 events, whose strata are equal steps in the logarithm of the annual chance, down to 1e-6.
Trials try_level(double period, Cell cell, uint32_t strata, bool names_strata = true) {
  constexpr uint32_t kEvents = 1000, kTrials = 400;
  using Fast = boost::math::policies::policy<boost::math::policies::promote_double<false>>;
  const boost::math::normal_distribution<double, Fast> normal;
  const auto edge = [&](uint32_t index) {
    return index == strata ? 0 : std::pow(1e-6, double(index) / strata);
  };
  std::vector<double> rates;
  std::vector<uint32_t> labels;
  for (uint32_t run = 0; run < kEvents; ++run) {
    labels.push_back(run % strata);
    rates.push_back((edge(run % strata) - edge(run % strata + 1)) * strata / kEvents);
  }
  Weighting weighting = Weighting::of(rates);
  if (names_strata) weighting.strata = SharedText(std::string(text_of(encode(Strata{labels}))));
  WeightedSeries<double> series({.planes = {Plane::kConfidenceLower}}, weighting, kEvents);
  const double truth = std::max(-quantile(normal, 1 / period) - cell.ground, 0.0);
  std::mt19937_64 random(strata);
  const auto share = [&] { return (double(random() >> 12) + 0.5) * 0x1p-52; };
  Trials found;
  std::vector<double> widths;
  for (uint32_t trial = 0; trial < kTrials; ++trial) {
    std::vector<WeightedSeries<double>::Wet> wet;
    for (uint32_t run = 0; run < kEvents; ++run) {
      const double chance = std::lerp(edge(labels[run] + 1), edge(labels[run]), share());
      const double noise = std::sqrt(1 - std::pow(cell.correlation, 2)) * quantile(normal, share());
      const double depth = noise - cell.correlation * quantile(normal, chance) - cell.ground;
      if (depth > 0) wet.push_back({to_key(depth), run});
    }
    series.assign(wet, to_key(0.0));
    const auto figures = series.read({Statistic::Kind::kLevel, period});
    const double lower = figures[size_t(Plane::kConfidenceLower)];
    const double upper = figures[size_t(Plane::kConfidenceUpper)];
    found.covered += double(lower <= truth && truth <= upper) / kTrials;
    found.limited += double(std::isfinite(upper)) / kTrials;
    widths.push_back(upper - lower);
  }
  std::ranges::sort(widths);
  found.width = widths[kTrials / 2];
  return found;
}

// --gtest_output=json has the figures of docs/guide/hazard-maps.md.
TEST(StratifiedLevel, ItsIntervalCoversTheTruthHoweverLooselyTheCellFollowsTheStrata) {
  for (const uint32_t strata : {5, 20, 50}) {
    for (const Cell cell : {Cell{1}, {0.98}, {0.9}, {0.9, 2}, {0.5}, {0.5, 2}, {0}, {0, 2}}) {
      for (const double period : {100, 10'000}) {
        const auto [covered, limited, width] = try_level(period, cell, strata);
        const std::string name =
            testing::PrintToString(std::tuple(strata, cell.correlation, cell.ground, period));
        RecordProperty(name, testing::PrintToString(std::tuple(covered, limited, width)));
        EXPECT_GE(covered, 0.93) << name;
      }
    }
  }
}

TEST(StratifiedLevel, RareLevelsGetAnUpperLimitThatTheyLackWithoutTheStrata) {
  EXPECT_EQ(try_level(100, {1}, 20, false).limited, 0);
  for (const double period : {100, 10'000}) {
    const Trials found = try_level(period, {1}, 20);
    EXPECT_NEAR(found.limited, 1, 1e-9);
    EXPECT_LT(found.width, 0.2);
  }
}

TEST(StratifiedLevel, GroundThatNoEventWetsStaysDry) {
  EXPECT_EQ(try_level(10'000, {1, 99}, 20).width, 0);
}

}  // namespace
}  // namespace quorra::estimator
