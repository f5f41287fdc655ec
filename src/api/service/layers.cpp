#include "api/service/layers.h"

namespace quorra::api {

using estimator::Plane;
using Kind = estimator::Statistic::Kind;

namespace {

std::pair<uint32_t, uint32_t> effective_runs(const RunWeights& weights, uint32_t uncounted) {
  const double counted = weights.counted_rate();
  if (counted == 0) return {0, 0};
  const estimator::EqualRuns runs =
      estimator::equal_runs(counted, std::ranges::max(weights.counted), weights.missing_rate());
  return {runs.counted, runs.uncounted + (weights.set ? 0 : uncounted)};
}

}  // namespace

// One end of a confidence interval is the same end of the guaranteed interval of another rank.
LayerPlan plan_layers(const Selection& selection, const Snapshot& snapshot,
                      const ScenarioChoice& scenario, uint32_t field, const study::Design& design,
                      const std::optional<RunWeights>& weights) {
  const auto [runs, uncounted] = weights ? effective_runs(*weights, scenario.uncounted_in(snapshot))
                                         : std::pair(uint32_t(scenario.runs_in(snapshot).size()),
                                                     scenario.uncounted_in(snapshot));
  // A change is that of the values as they are kept. One float either way would not bound any
  // other.
  const bool rounded = snapshot.rounded_fields.contains(field) && !scenario.compares();
  LayerPlan::Question own{{.statistics = selection.statistics, .rounded = rounded}};
  LayerPlan::Question lower{{.planes = {Plane::kLower}, .rounded = rounded}};
  LayerPlan::Question upper{{.planes = {Plane::kUpper}, .rounded = rounded}};
  LayerPlan::Question of_levels;
  std::ranges::partition_copy(selection.planes, std::back_inserter(of_levels.map.planes),
                              std::back_inserter(own.map.planes), estimator::is_confidence);
  std::ranges::copy_if(selection.statistics, std::back_inserter(of_levels.map.statistics),
                       [](const estimator::Statistic& one) { return one.kind == Kind::kLevel; });
  LayerPlan plan{{runs, uncounted}};
  for (size_t layer = 0; layer < selection.layers(); ++layer) {
    const estimator::Statistic& statistic = selection.statistics[layer / selection.planes.size()];
    const Plane plane = selection.planes[layer % selection.planes.size()];
    if (!is_confidence(plane) || statistic.kind == Kind::kLevel) {
      (is_confidence(plane) ? of_levels : own).layers.push_back(layer);
      continue;
    }
    const auto ranks = statistic.kind == Kind::kPercentile
                           ? estimator::confidence_ranks(statistic.argument, runs, uncounted,
                                                         study::runs_per_draw(design))
                           : estimator::ConfidenceRanks{};
    const bool is_lower = plane == Plane::kConfidenceLower;
    if (const uint32_t rank = is_lower ? ranks.lower : ranks.upper; rank > 0) {
      LayerPlan::Question& side = is_lower ? lower : upper;
      side.map.statistics.push_back({Kind::kPercentile, estimator::percentile_at(rank, runs)});
      side.layers.push_back(layer);
    } else {
      plan.constants.push_back({layer, runs == 0 ? NAN : is_lower ? -INFINITY : INFINITY});
    }
  }
  plan.questions = {own, lower, upper, of_levels};
  std::erase_if(plan.questions, [](const auto& question) { return question.layers.empty(); });
  return plan;
}

void show_layer(const study::Absence& absence, const estimator::Statistic& statistic, Plane plane,
                MutableBytes values) {
  if (about(statistic.kind).unitless || plane == Plane::kRankErrorBound) return;
  const bool is_lower = plane == Plane::kLower || plane == Plane::kConfidenceLower;
  absence.show(values, plane == Plane::kEstimate ? 0 : is_lower ? -1 : 1);
}

}  // namespace quorra::api
