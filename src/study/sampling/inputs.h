// The parameters of which a field maps the sensitivity, and each run's quantile of them.
#pragma once

#include "estimator/moments/regressor.h"
#include "estimator/spec.h"
#include "study/sampling/design.h"

namespace quorra::study {

// All that is needed to find those quantiles, without the study's file. Fixed for the life of a
// study.
struct Input {
  std::string name;
  // If it is drawn from a distribution.
  Sampling sampling = Sampling::kLatinHypercube;
  uint32_t dimension = 0;  // its place among those that are
  // If it is a column of design.table: each row's middle rank among the rows.
  std::vector<estimator::Quantile> table;
  QUORRA_FIELDS(name, sampling, dimension, table)
};

// In the order of draw_parameters(). What a scenario sets is no input, since it never varies there.
std::vector<Input> inputs_of(const Design& design);

// It has no runs yet, and knows only that scenario's rows of design.table.
estimator::Regressor regressor_for(const Design& design, std::span<const Input> inputs,
                                   uint32_t scenario);

// Any thread may call the result. It draws the runs' quantiles when they are first asked for.
estimator::QuantileOfRun quantiles_of(const Input& input, uint64_t seed, uint32_t planned_runs,
                                      const estimator::Scenarios& scenarios);

}  // namespace quorra::study
