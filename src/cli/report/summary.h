// The HTTP API's answers, for people.
#pragma once

#include <nlohmann/json.hpp>
#include <string>

namespace quorra::cli {

// The `runs` of /v1/runs, each with its parameters and the reason for its last lost attempt.
std::string readable_runs(const nlohmann::json& runs, const std::string& indent = {});
// /v1/accuracy.
std::string readable_accuracy(const nlohmann::json& accuracy);

}  // namespace quorra::cli
