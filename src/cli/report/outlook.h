// What a study's first runs say of the rest: the disk that it will need, and whether its errors
// suit its values (docs/reference/accuracy.md#what-it-costs).
#pragma once

#include <future>
#include <map>

#include "api/client/api_client.h"
#include "study/directory/directory.h"
#include "study/field_sample.h"

namespace quorra::cli {

using FieldSamples = std::map<std::string, study::FieldSample>;  // by the field's name

// Of all the fields, or of the binned ones alone. `status` is /v1/status, from a leader that has
// counted a run. `hurry` is as for ApiClient. It does not wait out a fault, and throws ApiError.
FieldSamples sample_fields(const study::StudyDirectory& directory, const nlohmann::json& status,
                           bool only_binned, const std::function<bool()>& hurry = nullptr);

// The `outlook` of `quorra status --json`. Null unless the study has a binned field, and its
// servers can show some runs now.
nlohmann::json outlook_of(const study::StudyDirectory& directory, const nlohmann::json& status);
// The same, from samples that the caller has.
nlohmann::json outlook_of(api::ApiClient& api, const study::Layout& layout,
                          const nlohmann::json& status, const FieldSamples& samples);
// Lines for the status. Either is empty for null.
std::string readable_disks(const nlohmann::json& outlook);
std::string readable_warnings(const nlohmann::json& outlook);

// Looks at a study now and then, in the background, as its runs come in.
class OutlookWatcher {
 public:
  // `directory` must outlive it.
  explicit OutlookWatcher(const study::StudyDirectory& directory) : directory_(directory) {}
  ~OutlookWatcher() { ending_ = true; }

  // Never waits. Returns the lines to print, if a look has ended with more warnings than any
  // before.
  std::string news(const nlohmann::json& status);

 private:
  const study::StudyDirectory& directory_;
  uint64_t next_at_runs_ = study::FieldSample::kFewestRunsToAdvise;
  size_t warnings_ = 0;
  std::atomic<bool> ending_ = false;
  std::future<nlohmann::json> look_;  // last, since it waits for its thread
};

}  // namespace quorra::cli
