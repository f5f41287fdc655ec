#pragma once

#include <mutex>

#include "api/service/call.h"
#include "study/sampling/table.h"
#include "study/study.h"

namespace quorra::api {

// What the study file says, in the forms that the routes need. Thread-safe.
class StudyInfo {
 public:
  StudyInfo(study::Study study, study::Layout layout, std::string study_id = {})
      : study(std::move(study)), layout(std::move(layout)), study_id(std::move(study_id)) {}

  // Throws a 404 that lists the fields.
  uint32_t field_named(const std::string& name) const;

  // launch_order(), which is worked out once for each count.
  std::shared_ptr<const std::vector<RunId>> order(uint32_t runs) const;

  // These may take a second when first called, so keep them off the loops.
  Json describe() const;
  // Has at least `runs` rows.
  std::shared_ptr<const study::ParameterTable> parameters(uint32_t runs) const;
  // The body of /v1/mesh.
  std::shared_ptr<const Buffer> mesh() const;

  const study::Study study;
  const study::Layout layout;
  const std::string study_id;

 private:
  mutable std::mutex parameters_mutex_;
  mutable std::shared_ptr<const study::ParameterTable> parameters_;
  mutable std::mutex order_mutex_;
  mutable std::shared_ptr<const std::vector<RunId>> order_;
  mutable std::mutex mesh_mutex_;
  mutable std::shared_ptr<const Buffer> mesh_;
};

// One run's row, as an object whose values are numbers wherever they can be.
Json parameters_json(const study::ParameterTable& table, RunId run);

}  // namespace quorra::api
