#include "study/field_sample.h"

#include <gmock/gmock.h>

#include <cmath>

namespace quorra::study {
namespace {

using testing::HasSubstr;

// Half of the series are dry, and the others are normal.
FieldSample normal_sample(double mean, double sd, uint32_t runs = 32) {
  FieldSample::Profile profile = {-2.1, -2.1, -1.645, -0.674, 0, 0.674, 1.645, 2.1, 2.1};
  for (double& value : profile) value = mean + sd * value;
  return {runs, 200, std::vector(100, profile)};
}

TEST(FieldSample, AnErrorIsJudgedByTheSpreadAndNotByTheLevel) {
  for (const double level : {3.0, -3.0, 1250.0}) {
    const FieldSample sample = normal_sample(level, 0.2);
    for (const double fitting : {0.001, 0.01, 0.1})
      EXPECT_EQ(sample.advice({fitting}, "level", "m"), "");
    EXPECT_THAT(sample.advice({1e-5}, "level", "m"), HasSubstr("absolute_error = 0.002."));
    EXPECT_THAT(sample.advice({1}, "level", "m"), HasSubstr("absolute_error = 0.05 or less."));
  }
  EXPECT_THAT(normal_sample(1250, 0.2).advice({0.01, 0.005}, "level", "m"),
              HasSubstr("and no relative_error"));
  EXPECT_EQ(normal_sample(1e5, 1e4).advice({0.01, 0.005}, "pressure", "Pa"), "");
}

TEST(FieldSample, TooFewRunsOrWetCellsGiveNoAdvice) {
  EXPECT_EQ(normal_sample(3, 0, 15).advice({1}, "depth", "m"), "");
  FieldSample rare{.runs = 100, .series = 10};
  EXPECT_EQ(rare.advice({1}, "depth", "m"), "");
  rare.wet.push_back({0, 0, 0, 0, 0, 0, 0, 0.5, 2});
  rare.wet.push_back({NAN, NAN, NAN, NAN, 1250, 1250, 1251, 1251, 1252});
  EXPECT_EQ(rare.advice({1}, "depth", "m"), "");
  EXPECT_NEAR(rare.run_wet_share(), (0.05 + 0.75) / 10, 1e-12);
  EXPECT_TRUE(std::isfinite(rare.bytes_of_histogram({0.01}, 4000) + rare.bytes_of_run({0.01})));
}

TEST(FieldSample, APilotsCodesAreCarriedOverToAnotherError) {
  FieldSample sample = normal_sample(3, 0.5);
  sample.error = {0.01}, sample.code_bytes = 0.2;
  EXPECT_DOUBLE_EQ(sample.bytes_of_run({0.01}), 0.2);
  EXPECT_NEAR(sample.bytes_of_run({0.005}), 0.2 + 0.5 / 8, 0.01) << "a bit for each wet value";
  EXPECT_THAT(sample.bytes_of_run({1}), testing::AllOf(testing::Gt(0), testing::Lt(0.1)));
  EXPECT_LT(sample.bytes_of_histogram({1e-9}, 4000), 0.5 * 4 * 4000) << "no more than the values";
}

}  // namespace
}  // namespace quorra::study
