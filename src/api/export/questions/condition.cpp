#include "api/export/questions/condition.h"

#include <fmt/format.h>

#include <cmath>
#include <numeric>

#include "platform/base/errors.h"

namespace quorra::api {
namespace {

using study::Formula;
using enum Formula::Operation;

// Empty unless it is a parameter that is text.
std::vector<const char*> texts_of(const study::ParameterTable& parameters,
                                  const std::string& name) {
  const size_t index = std::ranges::find(parameters.names, name) - parameters.names.begin();
  if (index == parameters.names.size() || parameters.type_of(index) != study::ColumnType::kText)
    return {};
  return std::get<std::vector<const char*>>(parameters.typed(index));
}

std::string name_of_text(std::string_view text) { return fmt::format("'{}'", text); }

// The name that is compared with the one at that place in the program, if it is just a name.
const std::string* compared_with(const Formula& condition, size_t at) {
  const std::vector<Formula::Instruction>& program = condition.program;
  const auto compares_names_from = [&](size_t first) {
    return first + 2 < program.size() && program[first].operation == kInput &&
           program[first + 1].operation == kInput && program[first + 2].operation >= kLess &&
           program[first + 2].operation <= kUnequal;
  };
  if (compares_names_from(at)) return &condition.names[size_t(program[at + 1].operand)];
  if (at > 0 && compares_names_from(at - 1))
    return &condition.names[size_t(program[at - 1].operand)];
  return nullptr;
}

// The texts of the parameters that a condition names. Each stands for a number, and those are in
// the texts' order.
class Texts {
 public:
  Texts(const Formula& condition, const study::ParameterTable& parameters)
      : parameters_(parameters) {
    for (const std::string& name : condition.names) {
      for (const char* text : texts_of(parameters, name)) numbers_[text];
    }
    for (double next = 0; auto& [text, number] : numbers_) number = next++;
  }

  // Empty unless it is such a parameter, or one of their texts in quotes.
  std::vector<double> numbers_of(const std::string& name, size_t runs) const {
    if (name.starts_with('\''))
      return std::vector<double>(runs, numbers_.at(name.substr(1, name.size() - 2)));
    std::vector<double> numbers;
    for (const char* text : texts_of(parameters_, name)) numbers.push_back(numbers_.at(text));
    return numbers;
  }

  void refuse_uses_as_numbers(const Formula& condition) const {
    const auto is_text = [&](const std::string& name) { return !numbers_of(name, 1).empty(); };
    for (size_t at = 0; at < condition.program.size(); ++at) {
      if (condition.program[at].operation != kInput) continue;
      const std::string& name = condition.names[size_t(condition.program[at].operand)];
      const std::string* const other = compared_with(condition, at);
      if (!is_text(name) || (other && is_text(*other))) continue;
      throw UserError(fmt::format(
          "--where uses {0} as a number, and it is text.\n  Compare it with a text that it has, as "
          "in \"{0} == '{1}'\".",
          name, texts_of(parameters_, name).at(0)));
    }
  }

 private:
  const study::ParameterTable& parameters_;
  std::map<std::string, double> numbers_;
};

}  // namespace

std::optional<std::vector<double>> numbers_of(const study::ParameterTable& parameters,
                                              const std::string& name) {
  const size_t index = std::ranges::find(parameters.names, name) - parameters.names.begin();
  if (index == parameters.names.size() || parameters.type_of(index) == study::ColumnType::kText)
    return std::nullopt;
  for (size_t run = 0; run < parameters.rows.size(); ++run) {
    const int64_t whole = study::parse_whole(parameters.rows[run][index]).value_or(0);
    if (std::abs(double(whole)) < 0x1p53) continue;
    throw UserError(fmt::format(
        "run {} has {} = {}, which has too many digits for a question to tell it from its "
        "neighbours.\n  Choose the runs by their ids, as in \"run == {}\".",
        run, name, whole, run));
  }
  return parameters.numbers(index);
}

Formula with_texts_in_quotes(const Formula& condition, const study::ParameterTable& parameters) {
  Formula result{condition.text, {}, condition.program};
  for (size_t at = 0; at < result.program.size(); ++at) {
    if (result.program[at].operation != kInput) continue;
    double& operand = result.program[at].operand;
    std::string name = condition.names[size_t(operand)];
    const std::string* const other = compared_with(condition, at);
    const bool is_quoted = condition.text.find(name_of_text(name)) != std::string::npos;
    // In "mode == 'mode'", one of the two is still the parameter.
    const bool follows_its_text =
        at > 0 && result.program[at - 1].operation == kInput &&
        result.names[size_t(result.program[at - 1].operand)].starts_with('\'');
    if (other && is_quoted && !follows_its_text &&
        std::ranges::count(texts_of(parameters, *other), name) > 0)
      name = name_of_text(name);
    operand = double(std::ranges::find(result.names, name) - result.names.begin());
    if (size_t(operand) == result.names.size()) result.names.push_back(name);
  }
  return result;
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
  texts.refuse_uses_as_numbers(condition);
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
