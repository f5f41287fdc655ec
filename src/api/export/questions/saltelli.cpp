#include "api/export/questions/saltelli.h"

#include <fmt/format.h>

#include "api/export/questions/series.h"
#include "estimator/rate_limits.h"

namespace quorra::api {
namespace {

constexpr size_t kFewestGroups = 8;

// How SALib lays a design out. With second-order indices, a group has a further row for each input,
// before its last.
struct SaltelliRows {
  const study::ParameterTable& table;
  std::span<const RunId> runs;
  size_t inputs, size;  // of a group

  // Whether the column has the second draw's value in the row of that input, and else the first's.
  // Without an input, whether it never changes within a group.
  bool fits(size_t column, std::optional<size_t> input) const {
    for (size_t first = 0; first + size <= runs.size(); first += size) {
      const auto at = [&](size_t row) { return table.rows[runs[first + row]][column]; };
      for (size_t row = 1; row < (input ? size - 1 : size); ++row) {
        const bool is_second =
            input && (row <= inputs ? row == *input + 1 : row != *input + 1 + inputs);
        if (at(row) != at(is_second ? size - 1 : 0)) return false;
      }
    }
    return true;
  }

  // Nothing unless each input has a column.
  std::optional<std::vector<std::string>> name_inputs(std::set<std::string>& unheld) const {
    if (runs.size() < 2 * size) return std::nullopt;
    std::vector<std::string> names(inputs), others;
    for (size_t column = 0; column < table.names.size(); ++column) {
      if (fits(column, std::nullopt)) continue;
      size_t input = 0;
      while (input < inputs && !fits(column, input)) ++input;
      std::string& name = input < inputs ? names[input] : others.emplace_back();
      name += (name.empty() ? "" : "_and_") + table.names[column];
    }
    if (std::ranges::count(names, "") > 0) return std::nullopt;
    unheld.insert(others.begin(), others.end());
    return names;
  }
};

}  // namespace

SaltelliDesign::SaltelliDesign(const study::Design& design) : groups_(design.scenarios.count()) {
  const study::ParameterTable& table = design.given;
  std::vector<std::vector<RunId>> runs(groups_.size());
  for (RunId run = 0; run < table.rows.size(); ++run) runs[design.scenarios.of(run)].push_back(run);
  std::set<std::string> unheld;
  const auto find_groups = [&](size_t scenario) {
    for (size_t inputs = table.names.size(); inputs > 1; --inputs) {
      for (const size_t size : {inputs + 2, 2 * inputs + 2}) {
        const auto names = SaltelliRows{table, runs[scenario], inputs, size}.name_inputs(unheld);
        if (!names || (scenario > 0 && *names != inputs_)) continue;
        inputs_ = *names;
        for (auto rest = std::span(runs[scenario]); rest.size() >= size; rest = rest.subspan(size))
          groups_[scenario].emplace_back(&rest[0], &rest[inputs + 1]).push_back(rest[size - 1]);
        return true;
      }
    }
    return false;
  };
  for (size_t scenario = 0; scenario < groups_.size(); ++scenario) {
    if (find_groups(scenario)) continue;
    throw UserError(
        "--saltelli needs a design.table that is a Saltelli design of two or more inputs, and this "
        "study has none.\n  Its rows must be as SALib.sample.sobol.sample gives them, with none "
        "sorted or left out. For any other design, a field's `sensitivity` bounds the indices.");
  }
  for (const study::Parameter& parameter : design.parameters) unheld.insert(parameter.name);
  unheld_.assign(unheld.begin(), unheld.end());
}

void SaltelliDesign::use(std::span<const KeptRuns::Run> runs, std::vector<std::string>& notes) {
  runs_ = runs.size();
  std::map<RunId, uint32_t> places;
  for (const KeptRuns::Run& run : runs) places.emplace(run.id, places.size());
  size_t planned = 0, whole = 0;
  std::optional<RunId> lacking;
  for (std::vector<Group>& groups : groups_) {
    const size_t all = groups.size();
    std::erase_if(groups, [&](const Group& group) {
      const auto gap = std::ranges::find_if(group, [&](RunId id) { return !places.contains(id); });
      if (gap != group.end() && !lacking) lacking = *gap;
      return gap != group.end();
    });
    if (groups.size() < kFewestGroups) {
      throw UserError(fmt::format(
          "only {} of the Saltelli design's {} groups have all their runs, and total indices need "
          "at least {}.\n  {}",
          groups.size(), all, kFewestGroups,
          lacking ? fmt::format("Run {} is one that is missing. Finish the study.", *lacking)
                  : "Draw a larger design."));
    }
    for (Group& group : groups) {
      for (uint32_t& run : group) run = places.at(run);
    }
    planned += all, whole += groups.size();
  }
  if (lacking) {
    notes.push_back(fmt::format(
        "The total indices are from {} of the design's {} groups, since the others lack a run, "
        "such as run {}. That biases them if failure depends on the parameters.",
        whole, planned, *lacking));
  }
  if (unheld_.empty()) return;
  notes.push_back(fmt::format(
      "These parameters are no inputs of the Saltelli design, but change within its groups: {}. "
      "Any effect that they have is added to every total index.",
      fmt::join(unheld_, ", ")));
}

// Jansen's estimator. Its margin is the delta method's for its logarithm, since squares are skewed.
// To that is added the most that the values' rounding can do, by the triangle inequality.
auto SaltelliDesign::total_indices(const Series& series, size_t scenario,
                                   std::optional<double> mark) const -> std::vector<Index> {
  std::vector<Index> indices(inputs_.size());
  if (series.runs.empty()) return indices;
  std::vector<double> values(runs_), errors(runs_);
  series.for_each(runs_, 0, [&](size_t run, const RunFigure& figure) {
    values[run] = figure.centre;
    errors[run] = std::max(figure.bounds.most - figure.centre, figure.centre - figure.bounds.least);
  });
  const std::vector<Group>& groups = groups_[scenario];
  const auto count = double(groups.size());
  const auto mean_of = [&](auto term) {
    double sum = 0;
    for (const Group& group : groups) sum += term(group);
    return sum / count;
  };
  const auto square = [](double x) { return x * x; };
  const auto is_no_number = [&](uint32_t run) {
    return values[run] == mark || !std::isfinite(values[run]);
  };
  if (mean_of([&](const Group& group) { return std::ranges::any_of(group, is_no_number); }) > 0)
    return indices;
  // From this origin, a constant series has exactly no variance.
  const double origin = values[groups[0][0]];
  for (double& value : values) value -= origin;
  const double mean =
      mean_of([&](const Group& group) { return (values[group[0]] + values[group.back()]) / 2; });
  const auto spread = [&](const Group& group) {
    return (square(values[group[0]] - mean) + square(values[group.back()] - mean)) / 2;
  };
  const double variance = mean_of(spread);
  if (!(variance > 0)) return indices;
  const double least_deviation =
      std::sqrt(variance) - std::sqrt(mean_of([&](const Group& group) {
        return (square(errors[group[0]]) + square(errors[group.back()])) / 2;
      }));
  for (size_t input = 1; input <= indices.size(); ++input) {
    const auto effect = [&](const Group& group) {
      return square(values[group[0]] - values[group[input]]) / 2;
    };
    const double total = mean_of(effect), index = total / variance;
    const double scatter =
        mean_of([&](const Group& group) { return square(effect(group) - index * spread(group)); });
    const double most_root = std::sqrt(total) + std::sqrt(mean_of([&](const Group& group) {
                               return square(errors[group[0]] + errors[group[input]]) / 2;
                             }));
    const double most = least_deviation > 0 ? square(most_root / least_deviation) : INFINITY;
    const double of_logarithm = total > 0 ? std::sqrt(scatter / (count - 1)) / total : 0;
    indices[input - 1] = {index, index * std::expm1(estimator::kDeviations * of_logarithm) +
                                     std::max(most - index, 0.0)};
  }
  return indices;
}

}  // namespace quorra::api
