#include "api/service/layers.h"

#include "estimator/confidence.h"

namespace quorra::api {

using estimator::Plane;
using Kind = estimator::Statistic::Kind;

// One end of a confidence interval is the same end of the guaranteed interval of another rank.
LayerPlan plan_layers(const Selection& selection, const Snapshot& snapshot, uint32_t field,
                      const study::Design& design) {
  const auto runs = static_cast<uint32_t>(snapshot.manifest.size());
  const bool rounded = snapshot.rounded_fields.contains(field);
  LayerPlan::Question own{{.statistics = selection.statistics, .rounded = rounded}};
  LayerPlan::Question lower{{.planes = {Plane::kLower}, .rounded = rounded}};
  LayerPlan::Question upper{{.planes = {Plane::kUpper}, .rounded = rounded}};
  std::ranges::remove_copy_if(selection.planes, std::back_inserter(own.map.planes),
                              estimator::is_confidence);
  LayerPlan plan;
  for (size_t layer = 0; layer < selection.layers(); ++layer) {
    const estimator::Statistic& statistic = selection.statistics[layer / selection.planes.size()];
    const Plane plane = selection.planes[layer % selection.planes.size()];
    if (!is_confidence(plane)) {
      own.layers.push_back(layer);
      continue;
    }
    const auto ranks =
        statistic.kind == Kind::kPercentile
            ? estimator::confidence_ranks(statistic.argument, runs, snapshot.uncounted,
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
  plan.questions = {own, lower, upper};
  std::erase_if(plan.questions, [](const auto& question) { return question.layers.empty(); });
  return plan;
}

}  // namespace quorra::api
