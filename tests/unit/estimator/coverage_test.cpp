// How often the intervals of weighted events hold the truth, with strata, conditions and failed
// runs. --gtest_output=json has the figures of journal/coverage-of-intervals.md.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <boost/math/distributions/normal.hpp>
#include <boost/math/distributions/students_t.hpp>
#include <numeric>
#include <random>

#include "estimator/confidence.h"
#include "estimator/weighted_series.h"

namespace quorra::estimator {
namespace {

using Quick = boost::math::policies::policy<boost::math::policies::promote_double<false>>;
const boost::math::normal_distribution<double, Quick> kNormal;
const boost::math::students_t_distribution<double, Quick> kHeavy(3);

// A cell's value is the event's size, which is a normal deviate, and so much noise.
struct Law {
  const char* name;
  double noise;
  bool is_heavy = false, is_exponent = false;

  double value(double sum) const { return is_exponent ? std::exp(sum) : sum; }
  double draw(std::mt19937_64& random) const {
    return noise * (is_heavy ? std::student_t_distribution(3.0)(random)
                             : std::normal_distribution()(random));
  }
  double chance_above(double sum, double size) const {
    if (noise == 0) return size > sum;
    return is_heavy ? cdf(kHeavy, (size - sum) / noise) : cdf(kNormal, (size - sum) / noise);
  }
};
const Law kLaws[] = {{"follows", 0},
                     {"close", 0.2},
                     {"loose", 1},
                     {"lognormal", 0.3, false, true},
                     {"heavy noise", 0.15, true}};

enum class Fails : uint8_t { kNone, kAnyTenth, kWorst, kMildest };
struct Trouble {
  const char* name;
  double chosen = 1;        // the chance of meeting a condition that is independent of all else
  double least_size = -99;  // a condition on the event's size
  Fails fails = Fails::kNone;
};
const Trouble kTroubles[] = {{"none"},
                             {"30% chosen", 0.3},
                             {"5% chosen", 0.05},
                             {"large ones chosen", 1, 0.7},
                             {"a tenth fail", 1, -99, Fails::kAnyTenth},
                             {"worst fail", 1, -99, Fails::kWorst},
                             {"mildest fail", 1, -99, Fails::kMildest}};

// The sum of size and noise that the chosen events pass at this annual rate.
double true_sum(const Law& law, const Trouble& trouble, double rate) {
  constexpr double kStep = 0.004;
  if (law.noise == 0) return -quantile(kNormal, rate / trouble.chosen);
  double low = -50, high = 50;
  for (int halving = 0; halving < 24; ++halving) {
    const double middle = (low + high) / 2;
    double above = 0;
    for (double size = std::max(trouble.least_size, -6.0) + kStep / 2; size < 7; size += kStep)
      above += trouble.chosen * kStep * pdf(kNormal, size) * law.chance_above(middle, size);
    (above > rate ? low : high) = middle;
  }
  return low;
}

struct Coverage {
  double of_level = 0, of_percentile = 0;  // the 90th
  double limited = 0;                      // the share of the level's intervals with an upper end
};

// 1,000 events a trial. Their strata are equal steps in the logarithm of the annual chance, and a
// single one is plain sampling.
Coverage measure(const Law& law, const Trouble& trouble, uint32_t strata, double period) {
  constexpr uint32_t kEvents = 1000, kTrials = 400;
  const auto edge = [&](uint32_t index) {
    return index == strata ? 0 : std::pow(1e-6, double(index) / strata);
  };
  const double all = trouble.chosen * cdf(kNormal, -trouble.least_size);
  const double level = true_sum(law, trouble, 1 / period);
  const double percentile = law.value(true_sum(law, trouble, 0.1 * all));
  const double near_level = true_sum(law, trouble, 1.05 / period);
  std::mt19937_64 random(strata);
  const auto share = [&] { return (double(random() >> 12) + 0.5) * 0x1p-52; };
  Coverage found;
  for (uint32_t trial = 0; trial < kTrials; ++trial) {
    Strata drawn;
    std::vector<double> counted, missing;
    std::vector<WeightedSeries<double>::Wet> wet;
    for (uint32_t event = 0; event < kEvents; ++event) {
      const uint32_t stratum = event % strata;
      const double rate = (edge(stratum) - edge(stratum + 1)) * strata / kEvents;
      const double size = -quantile(kNormal, std::lerp(edge(stratum + 1), edge(stratum), share()));
      const double sum = size + law.draw(random);
      const bool is_chosen = share() < trouble.chosen && size > trouble.least_size;
      const bool fails = std::array{false, share() < 0.1, sum > near_level,
                                    sum < level && sum > level - 0.5}[size_t(trouble.fails)];
      if (!is_chosen || fails) {
        drawn.absent.push_back({stratum, rate, is_chosen});
        if (is_chosen) missing.push_back(rate);
        continue;
      }
      wet.push_back({to_key(law.value(sum)), uint32_t(counted.size())});
      counted.push_back(rate), drawn.of_places.push_back(stratum);
    }
    Weighting weighting = Weighting::of(counted, missing);
    if (strata > 1) weighting.strata = SharedText(std::string(text_of(encode(drawn))));
    WeightedSeries<double> series({.planes = {Plane::kConfidenceLower}}, weighting, counted.size());
    series.assign(wet, to_key(-99.0));
    const auto figures = series.read({Statistic::Kind::kLevel, period});
    const double lower = figures[size_t(Plane::kConfidenceLower)];
    const double upper = figures[size_t(Plane::kConfidenceUpper)];
    // NaN claims nothing.
    found.of_level += double(!(lower > law.value(level) || law.value(level) > upper)) / kTrials;
    found.limited += double(std::isfinite(upper)) / kTrials;

    const auto [runs, uncounted] =
        equal_runs(std::reduce(counted.begin(), counted.end()), std::ranges::max(counted),
                   std::reduce(missing.begin(), missing.end()));
    const ConfidenceRanks ranks = confidence_ranks(90, runs, uncounted);
    const auto at = [&, runs = runs](uint32_t rank) {
      return series.read({Statistic::Kind::kPercentile, percentile_at(rank, runs)})[0];
    };
    found.of_percentile += double((ranks.lower == 0 || at(ranks.lower) <= percentile) &&
                                  (ranks.upper == 0 || percentile <= at(ranks.upper))) /
                           kTrials;
  }
  return found;
}

class WeightedIntervals : public testing::TestWithParam<size_t> {};

TEST_P(WeightedIntervals, HoldTheTruthWithConditionsAndFailedRuns) {
  constexpr double kLeast = 0.92;  // 95%, less three standard errors of 400 trials
  const Trouble& trouble = kTroubles[GetParam()];
  for (const Law& law : kLaws) {
    for (const auto& [strata, period] : {std::pair(1, 30.0), {5, 10'000}, {10, 30}, {50, 10'000}}) {
      const auto [of_level, of_percentile, limited] = measure(law, trouble, strata, period);
      const std::string name =
          fmt::format("{}, {}, {}, {}", trouble.name, law.name, strata, period);
      RecordProperty(name, testing::PrintToString(std::tuple(of_level, of_percentile, limited)));
      EXPECT_GE(std::min(of_level, of_percentile), kLeast) << name;
    }
  }
}

INSTANTIATE_TEST_SUITE_P(Each, WeightedIntervals, testing::Range<size_t>(0, std::size(kTroubles)));

}  // namespace
}  // namespace quorra::estimator
