#include "study/sizing/sampling_error.h"

#include "study/sampling/design.h"

namespace quorra::study {
namespace {

// Rows of the table that will not be run, or are withdrawn, stay missing.
estimator::EqualRuns worth_of(const std::vector<double>& rates, uint32_t scenario,
                              const Study& study) {
  double counted = 0, heaviest = 0, missing = 0;
  for (RunId run = 0; run < rates.size(); ++run) {
    if (study.design.scenarios.of(run) != scenario) continue;
    const bool counts = run < study.runs.count && !study.weights.withdraw(run);
    (counts ? counted : missing) += rates[run];
    if (counts) heaviest = std::max(heaviest, rates[run]);
  }
  return estimator::equal_runs(counted, heaviest, missing);
}

}  // namespace

std::vector<SamplingError> forecast_sampling_errors(const Study& study) {
  const estimator::Scenarios& scenarios = study.design.scenarios;
  const Weights& weights = study.weights;
  std::vector<SamplingError> errors;
  const auto add = [&](SamplingError error, estimator::EqualRuns runs) {
    error.runs = runs.counted;
    for (const double percentile : study.estimator.percentiles) {
      error.ranks.push_back(estimator::confidence_ranks(percentile, runs.counted, runs.uncounted,
                                                        runs_per_draw(study.design)));
    }
    errors.push_back(std::move(error));
  };
  if (weights.sets.empty() || weights.fields.size() < study.fields.size())
    add({}, {scenarios.draws(study.runs.count)});
  for (size_t set = 0; set < weights.sets.size(); ++set) {
    for (uint32_t scenario = 0; scenario < scenarios.count(); ++scenario) {
      add({weights.sets[set], scenarios.count() > 1 ? scenarios.names[scenario] : ""},
          worth_of(weights.rates[set], scenario, study));
    }
  }
  return errors;
}

}  // namespace quorra::study
