#include <hwy/targets.h>

#include <boost/math/distributions/normal.hpp>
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

double normal_at(double share) { return quantile(boost::math::normal(), share); }

// Generalised extreme values, with a mean of 0 and a variance of 1.
double flood_at(double share, double shape) {
  const double mean = std::tgamma(1 - shape), variance = std::tgamma(1 - 2 * shape) - mean * mean;
  return (std::pow(-std::log(share), -shape) - mean) / std::sqrt(variance);
}

double lognormal_at(double share) {
  constexpr double kE = std::numbers::e;
  return (std::exp(normal_at(share)) - std::sqrt(kE)) / std::sqrt(kE * (kE - 1));
}

// Three inputs' shares of their distributions, in one run.
using Draw = std::array<double, 3>;

struct Model {
  const char* name;
  std::function<double(const Draw&)> value;
  std::vector<std::pair<double, double>> indices;  // first-order and total, of the listed inputs
};

struct Coverage {
  double held = 0;  // for the worst input, as a share of the trials that had no warning
  double warned = 0;
  double widest_margin = 0;  // on average
};

// With a `correlation` between the first two inputs, all three are the columns of a table.
Coverage coverage_of(const Model& model, uint32_t runs, std::optional<double> correlation = {}) {
  constexpr int kTrials = 200;
  const size_t inputs = model.indices.size();
  std::mt19937_64 random(runs);
  const auto even = [&] { return (double(random() >> 12) + 0.5) * 0x1p-52; };
  std::vector<int> held(inputs);
  int unwarned = 0;
  double margins = 0;
  for (int trial = 0; trial < kTrials; ++trial) {
    Runs<float> all;
    std::vector<std::vector<Quantile>> columns(std::tuple_size_v<Draw>);
    for (uint32_t run = 0; run < runs; ++run) {
      Draw draw = {even(), even(), even()};
      if (const double c = correlation.value_or(0); c != 0) {
        draw[1] = cdf(boost::math::normal(),
                      c * normal_at(draw[0]) + std::sqrt(1 - c * c) * normal_at(draw[1]));
      }
      all.push_back({float(model.value(draw))});
      for (size_t i = 0; i < draw.size(); ++i) columns[i].push_back(Quantile(draw[i] * 0x1p16));
    }
    std::vector<QuantileOfRun> listed;
    std::vector<std::vector<Quantile>> tables(inputs), unlisted(columns.size());
    for (size_t i = 0; i < columns.size(); ++i) {
      if (i < inputs) listed.emplace_back([&columns, i](uint32_t run) { return columns[i][run]; });
      if (correlation) (i < inputs ? tables : unlisted)[i] = columns[i];
    }
    Regressor regressor(tables, unlisted);
    for (uint32_t run = 0; run < runs; ++run) {
      const std::array row = {columns[0][run], columns[1][run], columns[2][run]};
      regressor.add(std::span(row).first(inputs));
    }
    const Regressed regressed = regressor.regress();
    if (!regressed.dependent.empty() || !regressed.confounded.empty()) continue;

    const EstimatorSpec spec = with_inputs(listed);
    FoldedSlab<float> slab(spec, {.cells = 1});
    slab.fold_all(all, runs);
    MapQuestion question = everything(runs, spec);
    question.regression = regressed.regression;
    const Bytes answer = slab.answer(question);
    std::vector<Reading<float>> found(answer.size() / sizeof(Reading<float>));
    std::memcpy(found.data(), answer.data(), answer.size());
    float widest = 0;
    for (size_t i = 0; i < inputs; ++i) {
      const auto [least, most] = std::minmax(model.indices[i].first, model.indices[i].second);
      const float share = found[i][0], margin = found[i][3];
      held[i] += share - margin <= least && most <= share + found[inputs][0] + margin;
      widest = std::max(widest, margin);
    }
    ++unwarned, margins += widest;
  }
  if (unwarned == 0) return {.held = 1, .warned = 1};
  return {1.0 * std::ranges::min(held) / unwarned, 1 - 1.0 * unwarned / kTrials,
          margins / unwarned};
}

const Model kNormalSum = {"normal",
                          [](const Draw& x) { return normal_at(x[0]) + normal_at(x[1]); },
                          {{0.5, 0.5}, {0.5, 0.5}}};

TEST(Sensitivity, MarginsHoldNineTimesInTenForLongTailsAndInputsThatActTogether) {
  const auto beside_normal = [](const char* name, const std::function<double(double)>& law) {
    return Model{name, [law](const Draw& x) { return normal_at(x[0]) + law(x[1]); },
                 kNormalSum.indices};
  };
  const std::vector<Model> models = {
      kNormalSum,
      beside_normal("shape 0.1", [](double x) { return flood_at(x, 0.1); }),
      beside_normal("shape 0.3", [](double x) { return flood_at(x, 0.3); }),
      beside_normal("shape 0.4", [](double x) { return flood_at(x, 0.4); }),
      beside_normal("lognormal", lognormal_at),
      beside_normal("lower tail", [](double x) { return -lognormal_at(1 - x); }),
      beside_normal("rare step", [](double x) { return x > 0.98 ? 1 / 0.14 : 0; }),
      {"unlisted tail",
       [](const Draw& x) { return normal_at(x[0]) + flood_at(x[1], 0.3); },
       {{0.5, 0.5}}},
      {"product",
       [](const Draw& x) { return normal_at(x[0]) + normal_at(x[1]) * normal_at(x[2]); },
       {{0.5, 0.5}, {0, 0.5}, {0, 0.5}}},
      {"tail in a product",
       [](const Draw& x) { return normal_at(x[0]) + flood_at(x[1], 0.3) * (x[2] < 0.5 ? -1 : 1); },
       {{0.5, 0.5}, {0, 0.5}, {0, 0.5}}}};
  for (const Model& model : models) {
    for (const uint32_t runs : {200, 1000}) {
      const Coverage found = coverage_of(model, runs);
      EXPECT_GE(found.held, 0.9) << model.name << " with " << runs << " runs";
      EXPECT_EQ(found.warned, 0);
    }
    const Coverage found = coverage_of(model, 200, 0);
    EXPECT_GE(found.held, 0.9) << model.name << " from a table";
  }
  EXPECT_LT(coverage_of(kNormalSum, 200).widest_margin, 0.04);
}

TEST(Sensitivity, MarginsHoldForWhateverCorrelationGetsNoWarning) {
  for (const auto& [runs, c] : {std::pair(200U, 0.2), {200, -0.3}, {1000, 0.13}}) {
    const std::pair indices((1 + c) / 2, (1 - c) / 2);
    const std::vector<Model> models = {
        {"both listed", kNormalSum.value, {indices, indices}},
        {"one listed", kNormalSum.value, {indices}},
        {"unused", [](const Draw& x) { return normal_at(x[1]); }, {{c * c, 0}}}};
    for (const Model& model : models) {
      const Coverage found = coverage_of(model, runs, c);
      EXPECT_GE(found.held, 0.9) << model.name << ", correlated by " << c;
    }
  }
}

TEST(Sensitivity, WarnsOfAPlainCorrelationEvenWithAColumnThatIsNotListed) {
  for (const Model& model : {kNormalSum, Model{"one listed", kNormalSum.value, {{0.5, 0.5}}}}) {
    EXPECT_GT(coverage_of(model, 200, 0.5).warned, 0.95) << model.name;
    EXPECT_EQ(coverage_of(model, 200, 0).warned, 0) << model.name;
  }
}

}  // namespace
}  // namespace quorra::estimator
