#include "api/export/questions/condition.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "platform/base/errors.h"

namespace quorra::api {
namespace {

// The texts of the parameters that a condition names. Each stands for a number that no user would
// compare with, and those are in the texts' order.
class Texts {
 public:
  Texts(const study::Formula& condition, const study::ParameterTable& parameters)
      : parameters_(parameters) {
    for (const std::string& name : condition.names) {
      for (const char* text : column(name)) numbers_[text];
    }
    for (double next = 0x1p52; auto& [text, number] : numbers_) number = next++;
  }

  // Empty unless it is such a parameter, or one of their texts.
  std::vector<double> numbers_of(const std::string& name, size_t runs) const {
    std::vector<double> numbers;
    for (const char* text : column(name)) numbers.push_back(numbers_.at(text));
    if (numbers.empty() && numbers_.contains(name)) numbers.assign(runs, numbers_.at(name));
    return numbers;
  }

 private:
  std::vector<const char*> column(const std::string& name) const {
    const size_t index = std::ranges::find(parameters_.names, name) - parameters_.names.begin();
    if (index == parameters_.names.size() || parameters_.type_of(index) != study::ColumnType::kText)
      return {};
    return std::get<std::vector<const char*>>(parameters_.typed(index));
  }

  const study::ParameterTable& parameters_;
  std::map<std::string, double> numbers_;
};

}  // namespace

std::optional<std::vector<double>> numbers_of(const study::ParameterTable& parameters,
                                              const std::string& name) {
  const size_t index = std::ranges::find(parameters.names, name) - parameters.names.begin();
  if (index == parameters.names.size() || parameters.type_of(index) == study::ColumnType::kText)
    return std::nullopt;
  return parameters.numbers(index);
}

RunChoice choose_runs(const study::Formula& condition, const study::ParameterTable& parameters,
                      size_t runs, const std::map<std::string, RunFigures>& totals) {
  const Texts texts(condition, parameters);
  std::vector<std::vector<double>> centres;
  std::vector<std::vector<study::Interval>> bounds;
  std::vector<bool> lacks_a_total(runs);
  for (const std::string& name : condition.names) {
    std::vector<double>& numbers = centres.emplace_back(runs);
    std::vector<study::Interval>& intervals = bounds.emplace_back();
    if (const auto total = totals.find(name); total != totals.end()) {
      for (RunId run = 0; run < runs; ++run) {
        const auto found = total->second.find(run);
        const bool is_known = found != total->second.end();
        lacks_a_total[run] = !is_known;
        numbers[run] = is_known ? found->second.centre : 0;
        intervals.push_back(is_known ? found->second.bounds : study::Interval{-INFINITY, INFINITY});
      }
      continue;
    }
    if (name == "run") {
      std::iota(numbers.begin(), numbers.end(), 0);
    } else {
      numbers = numbers_of(parameters, name).value_or(texts.numbers_of(name, runs));
    }
    if (numbers.size() < runs) {
      throw UserError(fmt::format(
          "--where has the unknown name \"{}\".\n  A condition is about whole runs. It may use a "
          "total, a text that a parameter has, or any of: {}{}run.",
          name, fmt::join(parameters.names, ", "), parameters.names.empty() ? "" : ", "));
    }
    for (const double number : numbers) intervals.push_back({number, number});
  }
  std::vector<double> holds(runs);
  std::vector<study::Interval> may_hold(runs);
  std::vector<study::CellValues> inputs;
  for (const std::vector<double>& numbers : centres) inputs.emplace_back(std::span(numbers));
  condition.evaluate(inputs, 0, holds);
  study::bound_results(condition,
                       std::vector<std::span<const study::Interval>>(bounds.begin(), bounds.end()),
                       may_hold);
  RunChoice choice;
  for (RunId run = 0; run < runs; ++run) {
    const auto [surely, perhaps] = may_hold[run];
    choice.is_left_out.push_back((lacks_a_total[run] ? perhaps : holds[run]) == 0);
    if (!lacks_a_total[run] && surely != perhaps) choice.doubtful.push_back(run);
  }
  return choice;
}

}  // namespace quorra::api
