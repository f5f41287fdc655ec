#pragma once

#include "api/service/query.h"

namespace quorra::api {

// A request's choice of a scenario.
class ScenarioChoice {
 public:
  // Throws a 400 if the study has several, and the call names none: none is shown by default.
  ScenarioChoice(const estimator::Scenarios& scenarios, const Call& call);
  ScenarioChoice(const estimator::Scenarios& scenarios, uint32_t index,
                 std::optional<uint32_t> baseline = {})
      : scenarios_(scenarios), index_(index), baseline_(baseline) {}

  uint32_t index() const { return index_; }
  bool is_one_of_several() const { return scenarios_.count() > 1; }
  bool has(RunId run) const { return scenarios_.of(run) == index_; }
  std::vector<RunId> runs_in(const Snapshot& snapshot) const {
    return scenarios_.runs_of(index_, snapshot.manifest);
  }
  // A change lacks the baseline's too. The call may give the number, so that its answer fits
  // earlier ones.
  uint32_t uncounted_in(const Snapshot& snapshot) const;

  // Whether the call has `compare_with`.
  bool compares() const { return baseline_.has_value(); }
  // Throws a 400 if the study file's `compare_with` would be refused for these two.
  void require_pairs(const study::Design& design) const;
  // For each place in the manifest, that of the baseline's run of the same draw, or kNoPartner.
  std::vector<uint32_t> partners_in(std::span<const RunId> manifest) const;
  static constexpr uint32_t kNoPartner = UINT32_MAX;

  // Adds the members that say which of the manifest's runs the answer reflects.
  void describe(const Snapshot& snapshot, bool with_manifest, Json& answer) const;

 private:
  const estimator::Scenarios& scenarios_;
  uint32_t index_ = 0;
  std::optional<uint32_t> baseline_, uncounted_;
};

// Adds `run_scenario` to an answer that lists these runs, if the study has several scenarios.
void add_run_scenario(const estimator::Scenarios& scenarios, std::span<const RunId> runs,
                      Json& answer);

}  // namespace quorra::api
