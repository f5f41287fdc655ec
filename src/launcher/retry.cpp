#include "launcher/retry.h"

#include <algorithm>

namespace quorra::launcher {

size_t retry_failed_runs(api::ApiClient& api, const std::vector<RunId>& only) {
  size_t count = 0;
  for (nlohmann::json first = 0; !first.is_null();) {
    const nlohmann::json page = api.get("/v1/runs?state=failed&limit=500&first=" + first.dump());
    std::vector<RunId> runs;
    for (const nlohmann::json& run : page.at("runs")) {
      const RunId id = run.at("run");
      if (only.empty() || std::ranges::count(only, id)) runs.push_back(id);
    }
    if (!runs.empty()) api.post("/v1/retries", {{"runs", runs}});
    count += runs.size();
    if (!page.at("next").is_null() && page.at("next") <= first) {
      throw api::ApiError::bad_answer("/v1/runs", "its next page is not a later one");
    }
    first = page.at("next");
  }
  return count;
}

}  // namespace quorra::launcher
