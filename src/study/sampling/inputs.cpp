#include "study/sampling/inputs.h"

#include <algorithm>
#include <mutex>

namespace quorra::study {
namespace {

using estimator::Quantile;

Quantile quantile_at(double share) { return static_cast<Quantile>(share * 0x1p16); }

// Each row's rank is among its own scenario's rows, since another's may have another distribution.
template <class Value>
std::vector<Quantile> middle_ranks(const std::vector<Value>& values,
                                   const estimator::Scenarios& scenarios) {
  std::vector<std::vector<Value>> sorted(scenarios.count());
  for (uint32_t run = 0; run < values.size(); ++run)
    sorted[scenarios.of(run)].push_back(values[run]);
  std::ranges::for_each(sorted, std::ranges::sort);
  std::vector<Quantile> ranks;
  for (uint32_t run = 0; run < values.size(); ++run) {
    const std::vector<Value>& own = sorted[scenarios.of(run)];
    const auto [first, end] = std::ranges::equal_range(own, values[run]);
    const auto twice = double((first - own.begin()) + (end - own.begin()));
    ranks.push_back(quantile_at(twice / 2 / double(own.size())));
  }
  return ranks;
}

std::vector<Quantile> ranks_in(const Design& design, size_t column) {
  if (const auto numbers = design.given.numbers(column))
    return middle_ranks(*numbers, design.scenarios);
  std::vector<std::string_view> texts;
  for (const auto& row : design.given.rows) texts.emplace_back(row[column]);
  return middle_ranks(texts, design.scenarios);
}

}  // namespace

std::vector<Input> inputs_of(const Design& design) {
  std::vector<Input> inputs;
  for (size_t column = 0; column < design.given.names.size(); ++column) {
    if (design.given.names[column] == design.scenario_column) continue;
    inputs.push_back({.name = design.given.names[column], .table = ranks_in(design, column)});
  }
  for (uint32_t index = 0; index < design.parameters.size(); ++index) {
    inputs.push_back({design.parameters[index].name, design.sampling, index});
  }
  return inputs;
}

estimator::Regressor regressor_for(const Design& design, std::span<const Input> inputs,
                                   uint32_t scenario) {
  const auto own_rows = [&](const std::vector<Quantile>& all) {
    std::vector<Quantile> own;
    for (uint32_t run = 0; run < all.size(); ++run) {
      if (design.scenarios.of(run) == scenario) own.push_back(all[run]);
    }
    return own;
  };
  std::vector<std::vector<Quantile>> tables, unlisted;
  for (const Input& input : inputs) tables.push_back(own_rows(input.table));
  // Drawn inputs cannot depend on a column.
  if (std::ranges::any_of(inputs, [](const Input& input) { return !input.table.empty(); }))
    unlisted.resize(design.given.names.size());
  for (size_t column = 0; column < unlisted.size(); ++column) {
    if (std::ranges::count(inputs, design.given.names[column], &Input::name) == 0)
      unlisted[column] = own_rows(ranks_in(design, column));
  }
  return estimator::Regressor(tables, unlisted);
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
