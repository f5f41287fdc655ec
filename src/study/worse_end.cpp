#include "study/worse_end.h"

#include <algorithm>
#include <cmath>
#include <random>
#include <regex>

namespace quorra::study {
namespace {

constexpr size_t kTrials = 1024;

// The text alone cannot show that `(1 - peak)^2 * (peak > 1)` only rises.
Formula::Trend trend_in_trials(const Formula& formula, std::span<const int> ways) {
  const std::vector<std::vector<double>> inputs = trial_inputs(formula);
  const std::vector<double> before = results_for(formula, inputs);
  Formula::Trend trend;
  for (size_t k = 0; k < ways.size(); ++k) {
    if (ways[k] == 0) continue;
    std::vector<std::vector<double>> moved = inputs;
    std::ranges::reverse(moved[k]);
    const std::vector<double> after = results_for(formula, moved);
    for (size_t i = 0; i < kTrials; ++i) {
      if (!(std::abs(after[i] - before[i]) > 1e-6 * std::abs(before[i]))) continue;
      const bool is_worse = ways[k] * (moved[k][i] - inputs[k][i]) > 0;
      (is_worse == (after[i] > before[i]) ? trend.rises : trend.falls) = true;
    }
  }
  return trend;
}

}  // namespace

WorseEnd worse_end_of_name(const std::string& name) {
  static const std::regex kHigh(
      "((max|peak|water|flood|flow)_?)*(h|depth|level|stage|wse|speed|velocity|discharge|peak)"
      "(_?(max|peak))?",
      std::regex::icase);
  static const std::regex kLow(
      "(t_?|time_of_|flood_)?(arrival|onset)(_?time)?|t_?arr|time_to_(flood|inundation)",
      std::regex::icase);
  return std::regex_match(name, kHigh)  ? WorseEnd::kHigh
         : std::regex_match(name, kLow) ? WorseEnd::kLow
                                        : WorseEnd::kUnknown;
}

WorseEnd worse_end_of(const Formula& formula, std::span<const std::optional<WorseEnd>> inputs) {
  std::vector<int> ways, unknown;
  for (const std::optional<WorseEnd> end : inputs) {
    ways.push_back(static_cast<int>(end.value_or(WorseEnd::kUnknown)));
    unknown.push_back(end == WorseEnd::kUnknown);
  }
  const auto give_values = [&](std::span<const int> chosen) {
    const auto [rises, falls] = formula.trend(chosen, Formula::Through::kValues);
    return rises || falls;
  };
  // In `where(depth > 0.1, clearance, 0)`, the depth only says where there is a value.
  if (give_values(unknown) && !give_values(ways)) return WorseEnd::kUnknown;
  Formula::Trend trend = trend_in_trials(formula, ways);
  if (trend.rises == trend.falls) trend = formula.trend(ways, Formula::Through::kValues);
  if (!trend.rises && !trend.falls) trend = formula.trend(ways, Formula::Through::kConditions);
  if (trend.only_rises()) return WorseEnd::kHigh;
  // In `q / depth`, the hazard may be the input of which nothing is known.
  const bool has_unknown = std::ranges::count(inputs, std::optional(WorseEnd::kUnknown)) > 0;
  return trend.only_falls() && !has_unknown ? WorseEnd::kLow : WorseEnd::kUnknown;
}

std::vector<std::vector<double>> trial_inputs(const Formula& formula) {
  std::vector<double> numbers;
  for (int power = -8; power <= 12; ++power) numbers.push_back(std::ldexp(1.1, power));
  for (const auto& [operation, operand] : formula.program) {
    const bool is_number =
        operation == Formula::Operation::kNumber || operation == Formula::Operation::kKnot;
    if (!is_number || !std::isnormal(operand)) continue;
    for (const double factor : {0.99, 1.01}) numbers.push_back(factor * std::abs(operand));
  }
  std::minstd_rand random;  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector inputs(formula.names.size(), std::vector<double>(kTrials));
  for (std::vector<double>& row : inputs)
    std::ranges::generate(row, [&] { return numbers[random() % numbers.size()]; });
  return inputs;
}

std::vector<double> results_for(const Formula& formula, std::span<const std::vector<double>> inputs,
                                const Formula::DryMarks& marks) {
  std::vector<CellValues> rows;
  for (const std::vector<double>& row : inputs) rows.emplace_back(std::span(row));
  std::vector<double> results(kTrials);
  formula.evaluate(rows, 0, results, marks);
  return results;
}

}  // namespace quorra::study
