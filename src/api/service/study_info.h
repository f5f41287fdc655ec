#pragma once

#include <mutex>

#include "api/service/call.h"
#include "estimator/moments/regressor.h"
#include "study/directory/directory.h"
#include "study/sampling/table.h"
#include "study/study.h"

namespace quorra::api {

// What the study file says, in the forms that the routes need. Thread-safe.
class StudyInfo {
 public:
  StudyInfo(study::Study study, study::Layout layout,
            std::optional<study::StudyDirectory> directory = {})
      : study(std::move(study)), layout(std::move(layout)), directory_(std::move(directory)) {}

  // The study as it was last started, since its mesh, time and units may be corrected while it
  // runs. This reads two files.
  std::shared_ptr<const study::Study> latest() const;

  // Throws a 404 that lists the fields.
  uint32_t field_named(const std::string& name) const;

  // For a field that has inputs, and a published manifest. Only its new runs cost time.
  estimator::Regressed regress(uint32_t field, std::span<const RunId> manifest) const;

  // launch_order(), which is worked out once for each count.
  std::shared_ptr<const std::vector<RunId>> order(uint32_t runs) const;

  // These may take a second when first called, so keep them off the loops.
  Json describe() const;
  // Has at least `runs` rows. Throws UserError if this host's table lacks the ledger's `rows`.
  std::shared_ptr<const study::ParameterTable> parameters(uint32_t runs,
                                                          const protocol::Rows& rows = {}) const;
  // The body of /v1/mesh, for the place of this name, or else the study's own.
  std::shared_ptr<const Buffer> mesh(const std::optional<std::string>& place = {}) const;

  const study::Study study;
  const study::Layout layout;

 private:
  struct Regressing {
    std::vector<estimator::QuantileOfRun> inputs;
    estimator::Regressor no_runs, longest;  // of the manifests that were asked about
  };

  const std::optional<study::StudyDirectory> directory_;
  mutable std::mutex regressing_mutex_;
  mutable std::map<uint32_t, Regressing> regressing_;  // by field
  mutable std::mutex latest_mutex_;
  mutable std::shared_ptr<const study::Study> latest_ = std::make_shared<study::Study>(study);
  mutable std::string latest_texts_;
  mutable std::mutex parameters_mutex_;
  mutable std::shared_ptr<const study::ParameterTable> parameters_;
  mutable std::shared_ptr<const study::Study> parameters_of_;
  mutable protocol::Rows rows_checked_;  // in that
  mutable std::mutex order_mutex_;
  mutable std::shared_ptr<const std::vector<RunId>> order_;
  mutable std::mutex mesh_mutex_;
  // By place, each with what it was made from.
  mutable std::map<std::string, std::pair<study::MeshSpec, std::shared_ptr<const Buffer>>> meshes_;
};

// A field's value. JSON has no infinity, so that is "never"; NaN is null.
inline Json value_json(double value) { return value == INFINITY ? Json("never") : Json(value); }

// One run's row, as an object. A value is a number only if that reads back as the solver's text.
Json parameters_json(const study::ParameterTable& table, RunId run);

}  // namespace quorra::api
