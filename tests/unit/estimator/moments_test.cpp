#include <hwy/targets.h>

#include <numbers>

#include "estimator/moments/regressor.h"
#include "unit/estimator/folded_slab.h"

namespace quorra::estimator {
namespace {

using enum Statistic::Kind;

constexpr Slab kSlab{.first_cell = 32, .cells = 1100, .step = 5};  // two blocks
const std::vector<Statistic> kMoments = {{kMean}, {kDeviation}, {kSkewness}, {kKurtosis}};
const std::vector<Plane> kFourPlanes = {Plane::kEstimate, Plane::kLower, Plane::kUpper,
                                        Plane::kRankErrorBound};

QuantileOfRun random_input(uint64_t seed) {
  return [seed](uint32_t run) { return Quantile(checksum(encode(run), seed)); };
}

EstimatorSpec with_inputs(std::vector<QuantileOfRun> inputs) {
  return {.planned_runs = 4000, .moments = true, .inputs = std::move(inputs)};
}

// If it is `tabled`, these runs are all that there are.
Regressed regress_first(uint32_t runs, const EstimatorSpec& spec, bool tabled = false) {
  std::vector<std::vector<Quantile>> rows(runs), tables(spec.inputs.size());
  for (uint32_t run = 0; run < runs; ++run) {
    for (size_t i = 0; i < tables.size(); ++i) {
      rows[run].push_back(spec.inputs[i](run));
      if (tabled) tables[i].push_back(rows[run].back());
    }
  }
  Regressor regressor(tables);
  for (const auto& row : rows) regressor.add(row);
  return regressor.regress();
}

MapQuestion everything(uint32_t runs, const EstimatorSpec& spec, bool tabled = false) {
  MapQuestion question{.planes = kFourPlanes, .end_cell = UINT64_MAX};
  for (size_t i = 0; i < spec.inputs.size(); ++i) {
    question.statistics.push_back({kSensitivity, double(i)});
  }
  question.statistics.insert(question.statistics.end(), {{kUnexplained}, {kMainInput}});
  question.statistics.insert(question.statistics.end(), kMoments.begin(), kMoments.end());
  question.regression = regress_first(runs, spec, tabled).regression;
  return question;
}

std::array<long double, 4> exact_moments(const std::vector<long double>& values) {
  std::array<long double, 5> sums{};
  long double mean = 0;
  for (const long double value : values) mean += value - values[0];
  mean /= values.size();
  for (const long double value : values) {
    long double power = 1;
    for (long double& sum : sums) sum += std::exchange(power, power * (value - values[0] - mean));
  }
  const long double spread = std::sqrt(sums[2] / sums[0]);
  return {values[0] + mean, spread, sums[3] / sums[0] / std::pow(spread, 3),
          sums[4] / sums[0] / std::pow(spread, 4)};
}

template <class Real>
void expect_every_bound_to_hold() {
  const Runs<Real> all = awkward_runs<Real>(120, 65, 1);
  FoldedSlab<Real> slab(with_inputs({}), {.cells = 65});
  while (slab.runs() < all.size()) {
    slab.fold(all, 1 + slab.runs() / 8);
    const auto readings = slab.read(kMoments);
    for (size_t cell = 0; cell < readings.size(); ++cell) {
      const auto exact = exact_moments(series_of<long double>(all, cell, slab.runs()));
      for (size_t i = 0; i < exact.size(); ++i) {
        SCOPED_TRACE(testing::Message()
                     << "moment " << i << ", cell " << cell << ", " << slab.runs());
        const Reading<Real>& reading = readings[cell][i];
        // Halving can make the very smallest doubles equal.
        if (i > 1 && std::isnan(reading[0]) && exact[1] < 0x1p-1072L) continue;
        ASSERT_EQ(std::isnan(reading[0]), std::isnan(exact[i]));
        if (std::isnan(exact[i])) continue;
        ASSERT_LE(reading[1], exact[i]);
        ASSERT_GE(reading[2], exact[i]);
        ASSERT_LE(std::abs(reading[0] - exact[i]), reading[3]);
      }
    }
  }
}

TEST(Moments, LieWithinTheirBoundsWhateverTheValuesAndTheirOrder) {
  expect_every_bound_to_hold<float>();
  expect_every_bound_to_hold<double>();
}

// Rounding to the nearest level would put all the small values on the lowest.
TEST(Moments, HaveNoBiasWhereOneOutlierSetsTheRange) {
  Runs<float> all(4000, {0.001f});
  all[0] = {0}, all[1] = {1};
  FoldedSlab<float> slab(with_inputs({}), {.cells = 1});
  slab.fold_all(all, 500);
  EXPECT_NEAR(slab.read({{kMean}})[0][0][0], 0.00125, 0.0001);
}

TEST(Moments, AreExactAndCostAlmostNoLogWhereItIsDry) {
  FoldedSlab<float> plain({.planned_runs = 4000}, kSlab), slab(with_inputs({}), kSlab);
  const Runs<float> dry(100, std::vector<float>(kSlab.cells));
  plain.fold_all(dry, 10), slab.fold_all(dry, 10);
  EXPECT_EQ(slab.read({{kMean}})[7][0], (Reading<float>{0, 0, 0, 0}));
  EXPECT_LT(slab.code_bytes() - plain.code_bytes(), 100 * kSlab.cells / 32);
}

template <class Real>
void expect_the_same_bits() {
  const EstimatorSpec spec = with_inputs({random_input(1), random_input(2)});
  const Runs<Real> all = awkward_runs<Real>(70, kSlab.cells, 2);
  std::vector<std::pair<Bytes, Bytes>> results;
  for (size_t batch = 3; const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    FoldedSlab<Real> slab(spec, kSlab);
    hwy::SetSupportedTargetsForTest(0);
    slab.fold_all(all, std::exchange(batch, 2 * batch + 5));
    results.emplace_back(slab.state(), slab.answer(everything(slab.runs(), spec)));
    EXPECT_TRUE(results.back() == results.front()) << hwy::TargetName(target);
  }
}

TEST(Moments, HaveTheSameBitsWhateverTheProcessorAndTheBatching) {
  expect_the_same_bits<float>();
  expect_the_same_bits<double>();
}

TEST(Moments, CanBeAskedForAmongPercentilesAndForAFewCells) {
  const Runs<float> all = awkward_runs<float>(50, kSlab.cells, 3);
  FoldedSlab<float> plain({.planned_runs = 4000}, kSlab), slab(with_inputs({}), kSlab);
  plain.fold_all(all, 9), slab.fold_all(all, 9);
  const auto means = slab.read({{kMean}}), medians = plain.read({{kPercentile, 50}});
  std::vector<float> expected;
  for (const auto* map : {&medians, &means, &medians}) {
    for (size_t cell = 500; cell < kSlab.cells; cell += 67) expected.push_back((*map)[cell][0][0]);
  }
  const Bytes answer = slab.answer(MapQuestion{{{kPercentile, 50}, {kMean}, {kPercentile, 50}},
                                               {Plane::kEstimate},
                                               kSlab.first_cell + 500,
                                               UINT64_MAX,
                                               67});
  EXPECT_TRUE(std::ranges::equal(answer, std::as_bytes(std::span(expected))));
  EXPECT_THROW(plain.read({{kMean}}), UserError);
  EXPECT_THROW(slab.read({{kUnexplained}}), UserError);
}

// One cell's figures for everything(), as [statistic][plane].
std::vector<Reading<float>> shares_of(const std::function<double(std::vector<double>)>& model,
                                      const EstimatorSpec& spec, bool tabled = false) {
  constexpr uint32_t kRuns = 4000;
  Runs<float> all;
  for (uint32_t run = 0; run < kRuns; ++run) {
    std::vector<double> shares;
    for (const QuantileOfRun& input : spec.inputs) shares.push_back(input(run) * 0x1p-16);
    all.push_back({float(model(shares))});
  }
  FoldedSlab<float> slab(spec, {.cells = 1});
  slab.fold_all(all, 1000);
  const Bytes answer = slab.answer(everything(kRuns, spec, tabled));
  std::vector<Reading<float>> readings(answer.size() / sizeof(Reading<float>));
  std::memcpy(readings.data(), answer.data(), answer.size());
  return readings;
}

TEST(Sensitivity, FindsTheKnownSharesOfIshigamisFunctionInAnyUnits) {
  for (const double unit : {1e-35, 1.0, 1e35}) {
    const auto ishigami = [unit](std::vector<double> x) {
      for (double& one : x) one = std::numbers::pi * (2 * one - 1);
      return unit * (1000 + std::sin(x[0]) * (1 + 0.1 * std::pow(x[2], 4)) +
                     7 * std::pow(std::sin(x[1]), 2));
    };
    const auto found =
        shares_of(ishigami, with_inputs({random_input(1), random_input(2), random_input(3)}));
    for (size_t i = 0; const double share : {0.3139, 0.4424, 0.0}) {
      EXPECT_LT(found[i][3], 0.04);
      EXPECT_NEAR(found[i][0], share, found[i][3]);
      ++i;
    }
    EXPECT_NEAR(found[3][0], 0.2437, 0.03);
    EXPECT_EQ(found[4][0], 1);
  }
}

TEST(Sensitivity, NamesNoMainInputWhereNoneMattersAlone) {
  const auto product = [](const std::vector<double>& x) { return (x[0] - 0.5) * (x[1] - 0.5); };
  const auto found = shares_of(product, with_inputs({random_input(1), random_input(2)}));
  EXPECT_GT(found[2][0], 0.98);
  EXPECT_TRUE(std::isnan(found[3][0]));
}

TEST(Sensitivity, TakesAnInputWithOnlyTwoValues) {
  const auto coin = [](uint32_t run) { return Quantile(random_input(4)(run) % 2 ? 16384 : 49152); };
  // Their variances are 1/16 and 1/12.
  const auto found = shares_of([](const std::vector<double>& x) { return x[0] + x[1]; },
                               with_inputs({coin, random_input(1)}), true);
  EXPECT_NEAR(found[0][0], 3.0 / 7, 0.01);
  EXPECT_NEAR(found[1][0], 4.0 / 7, 0.01);
}

TEST(Sensitivity, NoticesDependentInputsAndUnfairSamplesButNotChance) {
  const auto folded = [](uint32_t run) {
    return Quantile(2 * std::abs(random_input(1)(run) - 32768));
  };
  const auto low = [](uint32_t run) { return Quantile(random_input(2)(run) * 0.8); };
  const Regressed found = regress_first(500, with_inputs({random_input(1), folded, low}));
  EXPECT_EQ(found.dependent, (std::vector<std::pair<size_t, size_t>>{{0, 1}}));
  EXPECT_EQ(found.unfairly_sampled, std::vector<size_t>{2});
  for (uint64_t seed = 0; seed < 600; seed += 3) {
    const Regressed fair = regress_first(
        100 + seed,
        with_inputs({random_input(seed), random_input(seed + 1), random_input(seed + 2)}));
    EXPECT_TRUE(fair.dependent.empty() && fair.unfairly_sampled.empty()) << seed;
  }
}

}  // namespace
}  // namespace quorra::estimator
