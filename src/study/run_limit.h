#pragma once

#include <cstdint>

namespace quorra::study {

// Of any study, for its file, its servers and their clients. Python's _answers.py repeats it. Most
// studies can have fewer: see why_too_many_runs().
constexpr uint32_t kMostRuns = 100'000'000;

}  // namespace quorra::study
