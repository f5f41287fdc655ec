#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "estimator/estimator.h"

namespace quorra::api {

// Whether one epoch's maps keep the study's stated error, by each cell's own bound.
struct Verdict {
  std::string text;      // a paragraph on one line; empty unless an error is stated
  uint64_t outside = 0;  // how many percentiles of cells and steps miss it
};

// `accuracy` is the answer to /v1/accuracy.
Verdict judge_stated_error(const estimator::EstimatorSpec& spec, const nlohmann::json& accuracy);

}  // namespace quorra::api
