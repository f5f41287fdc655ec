#include "study/sampling/inputs.h"

#include <algorithm>
#include <mutex>

namespace quorra::study {
namespace {

using estimator::Quantile;

Quantile quantile_at(double share) { return static_cast<Quantile>(share * 0x1p16); }

template <class Value>
std::vector<Quantile> middle_ranks(const std::vector<Value>& values) {
  std::vector<Value> sorted = values;
  std::ranges::sort(sorted);
  std::vector<Quantile> ranks;
  for (const Value& value : values) {
    const auto [first, end] = std::ranges::equal_range(sorted, value);
    const auto twice = double((first - sorted.begin()) + (end - sorted.begin()));
    ranks.push_back(quantile_at(twice / 2 / double(values.size())));
  }
  return ranks;
}

std::vector<Quantile> ranks_in(const ParameterTable& table, size_t column) {
  if (const auto numbers = table.numbers(column)) return middle_ranks(*numbers);
  std::vector<std::string_view> texts;
  for (const auto& row : table.rows) texts.emplace_back(row[column]);
  return middle_ranks(texts);
}

}  // namespace

std::vector<Input> inputs_of(const Design& design) {
  std::vector<Input> inputs;
  for (size_t column = 0; column < design.given.names.size(); ++column) {
    if (design.given.names[column] == design.scenario_column) continue;
    inputs.push_back({.name = design.given.names[column], .table = ranks_in(design.given, column)});
  }
  for (uint32_t index = 0; index < design.parameters.size(); ++index) {
    inputs.push_back({design.parameters[index].name, design.sampling, index});
  }
  return inputs;
}

std::vector<std::vector<Quantile>> unlisted_columns(const Design& design,
                                                    std::span<const Input> inputs) {
  std::vector<std::vector<Quantile>> columns(design.given.names.size());
  if (std::ranges::all_of(inputs, [](const Input& input) { return input.table.empty(); })) {
    return columns;
  }
  for (size_t column = 0; column < columns.size(); ++column) {
    if (std::ranges::count(inputs, design.given.names[column], &Input::name) > 0) continue;
    columns[column] = ranks_in(design.given, column);
  }
  return columns;
}

estimator::QuantileOfRun quantiles_of(const Input& input, uint64_t seed, uint32_t planned_runs,
                                      const estimator::Scenarios& scenarios) {
  if (!input.table.empty()) {
    return [table = input.table](uint32_t run) {
      QUORRA_CHECK(run < table.size());
      return table[run];
    };
  }
  struct Drawn {
    std::mutex mutex;
    std::vector<double> shares;
  };
  return [input, seed, planned_runs, turns = scenarios.count(),
          draws = scenarios.draw_of_each(scenarios.assigned.size()),
          drawn = std::make_shared<Drawn>()](uint32_t run) {
    const uint32_t draw = draws.empty() ? run / turns : draws.at(run);
    const std::lock_guard lock(drawn->mutex);
    if (draw >= drawn->shares.size()) {
      const uint32_t count = draw < planned_runs ? planned_runs : 2 * draw + 1;
      drawn->shares =
          draw_shares(input.sampling, seed, input.name, input.dimension, planned_runs, count);
    }
    return quantile_at(drawn->shares[draw]);
  };
}

}  // namespace quorra::study
