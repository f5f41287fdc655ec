#pragma once

#include <nlohmann/json.hpp>
#include <string>

#include "estimator/estimator.h"

namespace quorra::api {

// Whether one epoch's maps keep the study's stated error. It rests on each cell's own bound, and so
// on none of the statement's assumptions.
struct Verdict {
  std::string text;      // a paragraph on one line; empty unless an error is stated
  bool judged = false;   // the error is due: the study has ended, or has a declared number of runs
  uint64_t outside = 0;  // if judged: how many percentiles of cells and steps miss it
};

// `accuracy` is the answer to /v1/accuracy. `ended`: no run remains to be counted.
Verdict judge_stated_error(const estimator::EstimatorSpec& spec, const nlohmann::json& accuracy,
                           bool ended);

}  // namespace quorra::api
