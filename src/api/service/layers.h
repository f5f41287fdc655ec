// A map's answer has a layer for each statistic and plane. This says how to get them from the
// ranks, which know nothing of percentiles' confidence intervals.
#pragma once

#include "api/service/query.h"
#include "api/service/selection.h"
#include "api/service/weights.h"
#include "estimator/confidence.h"
#include "study/dry_value.h"

namespace quorra::api {

struct LayerPlan {
  // Its answer has one layer after another, which go to these places in the map's.
  struct Question {
    estimator::MapQuestion map;  // without its cells
    std::vector<size_t> layers;
  };
  struct Constant {
    size_t layer;
    double value;
  };

  estimator::EqualRuns runs;  // from which the confidence intervals are
  std::vector<Question> questions;
  std::vector<Constant> constants;  // the ends of confidence intervals that have no limit
};

LayerPlan plan_layers(const Selection& selection, const Snapshot& snapshot,
                      const ScenarioChoice& scenario, uint32_t field, const study::Design& design,
                      const std::optional<RunWeights>& weights = {});

// Turns a layer's stored numbers for dry ground and for never into those that readers are shown.
void show_layer(const study::Absence& absence, const estimator::Statistic& statistic,
                estimator::Plane plane, MutableBytes values);

}  // namespace quorra::api
