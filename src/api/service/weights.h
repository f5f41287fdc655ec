// What each run weighs in an answer (docs/guide/hazard-maps.md).
#pragma once

#include "api/service/scenarios.h"
#include "estimator/weighting.h"

namespace quorra::api {

// One set's weights at one epoch. The planned runs are all those that its table has.
struct RunWeights {
  std::optional<std::string> set;  // without one, each run has 1 unless it is withdrawn
  std::vector<double> counted;     // for each place in the manifest
  std::vector<double> missing;     // of the runs that are withdrawn, or have not been counted

  std::optional<std::vector<uint32_t>> partners;  // if the answer is about changes
  estimator::Side side = estimator::Side::kHigh;
  estimator::Strata strata;  // empty unless the study has them

  estimator::Weighting weighting() const;
  double counted_rate() const;
  double missing_rate() const;
};

// Another scenario's runs have no weight, and are not missing either.
RunWeights weigh(const study::Weights& weights, std::optional<size_t> set,
                 std::span<const RunId> manifest, const ScenarioChoice& scenario);

// A request's choice of a set, for one field.
class WeightChoice {
 public:
  WeightChoice(const study::Field& field, const Call& call)
      : field_(field), set_(call.text("weights")) {}

  // Nothing if the field's runs all count alike. Adds to `answer` the members that say how they
  // count. Throws a 400 if the field has no such set.
  std::optional<RunWeights> at(const Snapshot& snapshot, const ScenarioChoice& scenario,
                               Json& answer) const;

 private:
  const study::Field& field_;
  const std::optional<std::string> set_;
};

// The places among `runs` of those that are withdrawn from the field.
std::vector<uint32_t> withdrawn_places(const study::Weights& weights, const study::Field& field,
                                       std::span<const RunId> runs);

// Throws a 400 unless the field's weights are annual rates.
void require_rates(const Snapshot& snapshot, const study::Field& field);
// Throws a 410 if the request names weights that have since been changed.
void check_weights_digest(const Call& call, const study::Weights& weights);

// The member `weighting` of /v1/study and /v1/snapshot.
Json weighting_json(const study::Weights& weights, std::span<const study::Field> fields);

}  // namespace quorra::api
