#include "study/formula_bounds.h"

#include <gmock/gmock.h>

#include <cmath>
#include <random>

#include "study/config/expression.h"

namespace quorra::study {
namespace {

Interval bounds_of(const Formula& formula, const std::vector<Interval>& inputs) {
  std::vector<std::span<const Interval>> spans;
  spans.reserve(inputs.size());
  for (const Interval& input : inputs) spans.emplace_back(&input, 1);
  Interval result;
  bound_results(formula, spans, {&result, 1});
  return result;
}

TEST(FormulaBounds, HoldEveryResultThatTheInputsAllow) {
  std::mt19937 random(5);
  // Quarters, so that ends often meet each other, or zero.
  const auto any_end = [&] { return (double(random() % 41) - 20) / 4; };
  for (const char* text : {"a + b",
                           "a - b",
                           "a * b",
                           "a / b",
                           "a ^ b",
                           "a ^ 2 + b ^ 3",
                           "a ^ -1 + b ^ -2",
                           "-a",
                           "a < b",
                           "a <= b",
                           "a > b",
                           "a >= b",
                           "a == b",
                           "a != b",
                           "a and b",
                           "a or b",
                           "not a",
                           "abs(a)",
                           "sqrt(a)",
                           "exp(a)",
                           "log(a)",
                           "log10(a)",
                           "sin(a)",
                           "cos(a)",
                           "atan2(a, b)",
                           "floor(a)",
                           "hypot(a, b)",
                           "min(a, b)",
                           "max(a, b)",
                           "where(a, b, 7)",
                           "where(a > 0, b / a, 0)",
                           "interp(a, [-1, 0, 2], [3, -1, 5]) * b"}) {
    const Formula formula = parse_expression(text);
    for (int trial = 0; trial < 500; ++trial) {
      std::vector<Interval> inputs;
      while (inputs.size() < formula.names.size()) {
        const double least = any_end();
        inputs.push_back({least, least + double(random() % 4) * double(random() % 4) / 2});
      }
      const auto [least, most] = bounds_of(formula, inputs);
      for (int point = 0; point < 30; ++point) {
        std::vector<double> values;
        for (const auto [low, high] : inputs)
          values.push_back(low + (high - low) * double(random() % 9) / 8);
        std::vector<CellValues> operands;
        for (const double& value : values) operands.emplace_back(std::span(&value, 1));
        double result = 0;
        formula.evaluate(operands, 0, {&result, 1});
        if (!std::isfinite(result)) continue;
        ASSERT_TRUE(least - 1e-14 <= result && result <= most + 1e-14)
            << text << " at " << testing::PrintToString(values);
      }
    }
  }
}

TEST(FormulaBounds, AreNoWiderThanACurveOrAThresholdMakesThem) {
  const Formula damage = parse_expression("10 * interp(h, [0, 1, 3], [0, 0.5, 0.25])");
  EXPECT_EQ(bounds_of(damage, {{0.5, 2}}), (Interval{2.5, 5}));
  EXPECT_EQ(bounds_of(damage, {{4, 5}}), (Interval{2.5, 2.5}));
  EXPECT_EQ(bounds_of(parse_expression("h > 0.1"), {{0.09, 0.1F}}), (Interval{0, 0}));
  EXPECT_EQ(bounds_of(parse_expression("h > 0.1"), {{0.09, 0.11}}), (Interval{0, 1}));
}

}  // namespace
}  // namespace quorra::study
