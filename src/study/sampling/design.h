// The design of experiments: which parameters each run gets, and in what order runs start.
#pragma once

#include <algorithm>
#include <cstdint>
#include <filesystem>
#include <string>
#include <vector>

#include "estimator/scenarios.h"
#include "study/sampling/distribution.h"
#include "study/sampling/table.h"

namespace quorra::study {

// No parameter may have one of these names.
inline const std::vector<std::string> kBuiltInPlaceholders = {"run", "attempt", "home"};

enum class Sampling : uint8_t { kMonteCarlo, kLatinHypercube, kSobol };

struct Parameter {
  std::string name;
  Distribution distribution;
};

struct Design {
  // kSobol spreads the runs more evenly, which can lower the sampling error of a smooth model. Off
  // because it makes confidence intervals about 1.4 times as wide. Choose it for few inputs and a
  // smooth response. kMonteCarlo has the largest sampling error: choose it only if the runs must be
  // independent. See journal/design-of-experiments.md.
  Sampling sampling = Sampling::kLatinHypercube;
  uint64_t seed = 0;
  std::vector<Parameter> parameters;          // drawn independently of each other
  ParameterTable given;                       // from the user's CSV file, with a row for each run
  std::filesystem::path file;                 // that file
  std::vector<std::string> text_columns;      // of it, which are not checked as numbers
  std::vector<std::string> not_placeholders;  // such as "{time}", which is not to be refused
  estimator::Scenarios scenarios;
  std::string scenario_column;  // of `given`, if one assigns them
  ParameterTable settings;      // what each scenario gives its runs
  // The names that the launcher fills in besides the parameters'. Some studies have more.
  std::vector<std::string> built_ins = kBuiltInPlaceholders;

  bool has_built_in(std::string_view name) const { return std::ranges::count(built_ins, name) > 0; }
};

// About the most bytes that one run's parameters take as text, with their names.
size_t widest_row(const Design& design);

// The parameter that has a run's scenario.
constexpr char kScenarioParameter[] = "scenario";

// How many of the design's runs are as good as one independent draw, at worst. Sobol's points are
// more even than random ones at most scales, and pay for it with twice the variance at one.
uint32_t runs_per_draw(const Design& design);

// The parameters of runs 0 to count - 1. A run's row does not depend on `count`, so a study can be
// extended. It does depend on `planned_runs`, the draws with which the study began: the design is
// even over those. Throws UserError if the user's file has too few rows.
ParameterTable draw_parameters(const Design& design, uint32_t planned_runs, uint32_t count);

// The names that draw_parameters() gives, in its order.
std::vector<std::string> parameter_names(const Design& design);

// For each of the first `count` draws, the share of the distribution that lies below its value of
// the parameter with this name and this index in the design.
std::vector<double> draw_shares(Sampling sampling, uint64_t seed, std::string_view name,
                                size_t index, uint32_t planned_runs, uint32_t count);

// Runs 0 to count - 1, shuffled, because a sorted sweep is the estimator's worst case. Those of one
// draw stay together, so that they can soon be compared.
std::vector<uint32_t> launch_order(uint64_t seed, uint32_t count,
                                   const estimator::Scenarios& scenarios = {});

}  // namespace quorra::study
