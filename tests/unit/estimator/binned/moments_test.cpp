#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cmath>

#include "estimator/moments/regressor.h"
#include "unit/estimator/binned/coded_study.h"

namespace quorra::estimator::binned {
namespace {

using Kind = Statistic::Kind;

double uniform(uint32_t run, uint32_t which) {
  const std::array<uint32_t, 2> place = {run, which};
  return (double(checksum(std::as_bytes(std::span(place))) >> 48) + 0.5) * 0x1p-16;
}

Spec with_moments(Spec spec, uint32_t inputs = 0) {
  spec.options.moments = true;
  for (uint32_t input = 0; input < inputs; ++input)
    spec.options.inputs.emplace_back(
        [input](uint32_t run) { return Quantile(uniform(run, input) * 0x1p16); });
  return spec;
}

const MapQuestion kMoments{
    {{Kind::kMean}, {Kind::kDeviation}, {Kind::kSkewness}, {Kind::kKurtosis}}};

std::array<long double, 4> exact_moments(std::span<const double> values) {
  long double mean = 0, second = 0, third = 0, fourth = 0;
  for (const double value : values) mean += value;
  mean /= values.size();
  for (const double value : values) {
    const long double y = value - mean, weight = y * y / values.size();
    second += weight, third += weight * y, fourth += weight * y * y;
  }
  return {mean, std::sqrt(second), third / std::pow(second, 1.5L), fourth / second / second};
}

TEST(BinnedMoments, HaveBoundsThatHoldAndAreAsCloseAsTheError) {
  constexpr uint32_t kCells = 80, kRuns = 300;
  for (const Precision precision : {Precision::kFloat32, Precision::kFloat64}) {
    const bool narrow = precision == Precision::kFloat32;
    const auto value = [&](uint32_t run, uint32_t cell) {
      const double u = uniform(run, cell);
      return std::array{4 * u,
                        u < 0.9 ? 0 : u,
                        1250 + u * u,
                        std::tan(3.14 * (u - 0.5)),
                        0.101 + 0.002 * u,
                        run == 77 ? 1e20 : u,
                        (u - 0.3) * (narrow ? 1e38 : 1e308),
                        0.,
                        u < 0.5 ? 0.0501 : 0.0499,
                        1e9 + u}[cell % 10];
    };
    for (const ErrorInUnits error : {ErrorInUnits{0.01}, {0.001, 0.01}}) {
      CodedStudy study(with_moments({error, precision}), kCells, 1);
      for (uint32_t run = 0; run < kRuns; ++run) {
        study.add_run([&](uint32_t, uint32_t cell) { return value(run, cell); });
        if (run % 128 == 100) study.count();
      }
      MapQuestion question = kMoments;
      question.rounded = narrow;
      const std::vector<double> map = study.map(0, question);
      for (uint32_t cell = 0; cell < kCells; ++cell) {
        std::vector<double> values;
        for (uint32_t run = 0; run < kRuns; ++run) values.push_back(value(run, cell));
        const auto exact = exact_moments(values);
        for (size_t i = 0; i < exact.size(); ++i) {
          SCOPED_TRACE(testing::Message()
                       << narrow << " " << error.relative << " " << cell << " " << i);
          const auto plane = [&](size_t p) { return map[(4 * i + p) * kCells + cell]; };
          if (i >= 2 && map[4 * kCells + cell] == 0) {  // all runs are in one bin
            EXPECT_TRUE(std::isnan(plane(0)));
            continue;
          }
          EXPECT_TRUE(plane(1) <= exact[i] && exact[i] <= plane(2))
              << plane(1) << " " << exact[i] << " " << plane(2);
          EXPECT_LE(std::abs(plane(0) - exact[i]), plane(3));
          const long double size =
              i == 0 && cell % 10 == 5 ? exact[0] : std::hypot(exact[0], exact[1]);
          EXPECT_TRUE(i >= 2 || plane(3) <= error.absolute + (error.relative + 1e-6) * size)
              << plane(3);
        }
      }
    }
  }
}

TEST(BinnedMoments, AreNaNWhereADryMarkTakesPart) {
  for (const double dry : {-9999., 0.}) {
    Spec spec = with_moments({.error = {0.01}, .dry = dry, .exact = {-9999}});
    spec.options.dry_mark = -9999;
    CodedStudy study(spec, kStripCells + 1, 1);
    for (int run = 0; run < 3; ++run)
      study.add_run([&](uint32_t, uint32_t cell) {
        return cell == 0 || (cell == 1 && run > 0) ? 5 + run : -9999;
      });
    const std::vector<double> map = study.map(0, {{{Kind::kMean}, {Kind::kMaximum}}});
    EXPECT_NEAR(map[0], 6, 0.01);
    for (const uint32_t cell : {1u, 2u, kStripCells}) EXPECT_TRUE(std::isnan(map[cell])) << cell;
    EXPECT_NEAR(map[4 * study.cells + 1], 7, 0.01);
  }
}

class BinnedSensitivity : public testing::TestWithParam<Precision> {
 protected:
  static constexpr uint32_t kCells = 70, kRuns = 600;

  // The first input has a fifth of the variance, and the second has the rest.
  static double value(uint32_t run, uint32_t cell) {
    const double sum = uniform(run, 0) + 2 * uniform(run, 1);
    return std::array{sum,
                      1250 + sum,
                      1e20 * sum,
                      0.045 + 0.004 * sum,
                      std::clamp(3.6 * uniform(run, 2) - 0.3, 0., 3.),
                      7.}[cell / 2 % 6];
  }

  // [statistic][plane][cell], for three shares and then the main input.
  static std::vector<double> shares(Spec spec, uint32_t counted_every) {
    spec.precision = GetParam();
    CodedStudy study(with_moments(spec, 3), kCells, 2);
    Regressor regressor(std::vector<std::vector<Quantile>>(3));
    for (uint32_t run = 0; run < kRuns; ++run) {
      study.add_run([&](uint32_t step, uint32_t cell) { return step == 0 ? 1 : value(run, cell); });
      if (run % counted_every == counted_every - 1) study.count();
      std::vector<Quantile> quantiles;
      for (const QuantileOfRun& input : study.spec.options.inputs) quantiles.push_back(input(run));
      regressor.add(quantiles);
    }
    return study.map(1, {.statistics = {{Kind::kSensitivity, 0},
                                        {Kind::kSensitivity, 1},
                                        {Kind::kSensitivity, 2},
                                        {Kind::kMainInput}},
                         .regression = regressor.regress().regression});
  }
};
INSTANTIATE_TEST_SUITE_P(Each, BinnedSensitivity,
                         testing::Values(Precision::kFloat32, Precision::kFloat64));

TEST_P(BinnedSensitivity, FindsEachInputsShare) {
  Spec marked{.error = {0.01}, .dry = 0x1p120};
  marked.options.dry_mark = marked.dry;
  for (const Spec& spec : {Spec{{0.01}}, Spec{.error = {0.01}, .dry = 3}, marked}) {
    const std::vector<double> map = shares(spec, 256);
    for (uint32_t cell = 0; cell < kCells; ++cell) {
      const uint32_t kind = cell / 2 % 6;
      const auto figure = [&](size_t i, size_t plane) {
        return map[(4 * i + plane) * kCells + cell];
      };
      for (size_t input = 0; input < 3; ++input) {
        const double share = (kind == 4 ? std::array{0., 0., 1.} : std::array{0.2, 0.8, 0.})[input];
        if (kind < 3) {
          EXPECT_NEAR(figure(input, 0), share, 0.005) << cell;
          EXPECT_LT(figure(input, 3), 0.05) << cell;
        }
        EXPECT_TRUE(kind == 5 ? std::isnan(figure(input, 0))
                              : figure(input, 1) <= share && share <= figure(input, 2))
            << cell << " " << input << " " << figure(input, 1);
      }
      // The fourth kind varies by less than a bin, so its shares are within their margins.
      EXPECT_TRUE(kind == 3 || kind == 5 ? std::isnan(figure(3, 0))
                                         : figure(3, 0) == (kind == 4 ? 2 : 1))
          << cell;
    }
  }
}

// A response with few values has rounding errors that follow the inputs, and do not average out.
TEST_P(BinnedSensitivity, HoldsTheTrueShareOfAResponseThatIsAFewStepsHigh) {
  constexpr uint32_t kMany = 4000, kWide = 512;
  const auto heights = [](uint32_t cell) {
    return std::array{0.02 + 0.001 * (cell % 32), 0.004 * (cell / 32)};
  };
  CodedStudy study(with_moments({.error = {0.01}, .precision = GetParam()}, 2), kWide, 1);
  Regressor regressor(std::vector<std::vector<Quantile>>(2));
  for (uint32_t run = 0; run < kMany; ++run) {
    study.add_run([&](uint32_t, uint32_t cell) {
      return 1 + 0.0037 * cell + heights(cell)[0] * (uniform(run, 0) > 0.5) +
             heights(cell)[1] * (uniform(run, 1) > 0.5);
    });
    regressor.add({{study.spec.options.inputs[0](run), study.spec.options.inputs[1](run)}});
  }
  const std::vector<double> map = study.map(
      0, {.statistics = {{Kind::kSensitivity, 0}, {Kind::kUnexplained}, {Kind::kMainInput}},
          .regression = regressor.regress().regression});
  for (uint32_t cell = 0; cell < kWide; ++cell) {
    const auto [first, second] = heights(cell);
    const double exact = first * first / (first * first + second * second);
    const auto figure = [&](size_t i, size_t plane) { return map[(4 * i + plane) * kWide + cell]; };
    ASSERT_TRUE(figure(0, 1) <= exact && exact <= figure(0, 2)) << cell;
    ASSERT_LE(figure(0, 0) - figure(0, 3), exact) << cell;
    ASSERT_GE(figure(0, 0) + figure(1, 0) + figure(0, 3), exact) << cell;
    ASSERT_TRUE(figure(2, 0) != 0 || figure(0, 1) > 0) << "the main input may be noise: " << cell;
  }
}

TEST_P(BinnedSensitivity, HasTheSameBitsWheneverAndWhereverItIsCounted) {
  const auto bits = [](const std::vector<double>& map) {
    return checksum(std::as_bytes(std::span(map)));
  };
  const uint64_t never_counted = bits(shares({{0.01}}, 1000));
  for (uint32_t every = 7; const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    EXPECT_EQ(bits(shares({{0.01}}, every *= 3)), never_counted) << hwy::TargetName(target);
    hwy::SetSupportedTargetsForTest(0);
  }
}

TEST(BinnedMoments, AreRefusedWithoutTheirOptionOrTheirRegression) {
  const MapQuestion share{.statistics = {{Kind::kSensitivity, 1}}, .regression = {.runs = 9}};
  EXPECT_THROW(make_summaries({{0.01}})->check(kMoments, 9), UserError);
  EXPECT_THROW(make_summaries(with_moments({{0.01}}))->check(share, 9), UserError);
  EXPECT_THROW(make_summaries(with_moments({{0.01}}, 1))->check(share, 9), UserError);
  EXPECT_THROW(make_summaries(with_moments({{0.01}}, 2))->check(share, 10), UserError);
  EXPECT_NO_THROW(make_summaries(with_moments({{0.01}}, 2))->check(share, 9));
}

}  // namespace
}  // namespace quorra::estimator::binned
