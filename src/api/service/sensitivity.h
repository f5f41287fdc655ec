#pragma once

#include "api/service/scenarios.h"
#include "api/service/study_info.h"
#include "api/service/weights.h"

namespace quorra::api {

// What a field's sensitivity maps rest on at one epoch.
struct Sensitivity {
  estimator::Regression regression;
  // A few sentences for each assumption that does not hold.
  std::vector<std::string> warnings;
};

// The field has inputs, so any `weights` only say which runs count.
Sensitivity sensitivity_at(const StudyInfo& study_info, uint32_t field, const Snapshot& snapshot,
                           const ScenarioChoice& scenario,
                           const std::optional<RunWeights>& weights);

}  // namespace quorra::api
