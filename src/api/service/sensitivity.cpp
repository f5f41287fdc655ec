#include "api/service/sensitivity.h"

#include <fmt/core.h>

namespace quorra::api {
namespace {

constexpr double kHarmlessUncounted = 0.01;  // of the counted runs

}  // namespace

Sensitivity sensitivity_at(const StudyInfo& study_info, uint32_t field, const Snapshot& snapshot,
                           const ScenarioChoice& scenario,
                           const std::optional<RunWeights>& weights) {
  const std::vector<study::Input>& inputs = study_info.layout.fields[field].inputs;
  std::vector<RunId> runs;
  for (size_t place = 0; const RunId run : snapshot.manifest) {
    if (weights ? weights->counted[place++] > 0 : scenario.has(run)) runs.push_back(run);
  }
  const bool are_all = runs.size() == scenario.runs_in(snapshot).size();
  auto [regression, dependent, confounded, unfairly_sampled] =
      study_info.regress(field, scenario.index(), runs, are_all);

  std::vector<std::string> warnings;
  if (regression.inverse.empty()) {
    warnings.push_back(fmt::format("Sensitivity needs {} runs, and {} are counted.",
                                   estimator::fewest_runs_for(inputs.size()), regression.runs));
  }
  if (const uint32_t uncounted = scenario.uncounted_in(snapshot);
      uncounted > kHarmlessUncounted * regression.runs) {
    warnings.push_back(fmt::format(
        "Runs that are still going or have failed are left out: {}, beside {} that are counted. If "
        "they differ from those, as slow runs often do, the shares may be further off than their "
        "margins.",
        uncounted, regression.runs));
  }
  for (const auto& [one, other] : dependent) {
    warnings.push_back(fmt::format(
        "{} and {} depend on each other in these runs, so their shares cannot be told apart, and "
        "no margin holds.",
        inputs[one].name, inputs[other].name));
  }
  for (const auto& [input, column] : confounded) {
    warnings.push_back(fmt::format(
        "{0} depends on {1} in design.table, so its share may be due to {1}, and no margin holds.",
        inputs[input].name, study_info.study.design.given.names[column]));
  }
  for (const size_t input : unfairly_sampled) {
    warnings.push_back(fmt::format(
        "These runs are not a fair sample of {}, as happens if it makes runs slow or makes them "
        "fail. The shares may be further off than their margins.",
        inputs[input].name));
  }
  return {std::move(regression), std::move(warnings)};
}

}  // namespace quorra::api
