#include "launcher/retry.h"

#include <algorithm>
#include <span>

namespace quorra::launcher {

constexpr size_t kRunsAtOnce = 500;

std::vector<RunId> failed_runs(api::ApiClient& api) {
  std::vector<RunId> runs;
  for (nlohmann::json first = 0; !first.is_null();) {
    const nlohmann::json page = api.get("/v1/runs?state=failed&limit=500&first=" + first.dump());
    for (const nlohmann::json& run : page.at("runs")) runs.push_back(run.at("run"));
    if (!page.at("next").is_null() && page.at("next") <= first) {
      throw api::ApiError::bad_answer("/v1/runs", "its next page is not a later one");
    }
    first = page.at("next");
  }
  return runs;
}

size_t retry_failed_runs(api::ApiClient& api, const std::vector<RunId>& only) {
  std::vector<RunId> runs = failed_runs(api);
  std::erase_if(runs, [&](RunId run) { return !only.empty() && !std::ranges::count(only, run); });
  for (size_t at = 0; at < runs.size(); at += kRunsAtOnce) {
    const std::span some = std::span(runs).subspan(at, std::min(kRunsAtOnce, runs.size() - at));
    api.post("/v1/retries", {{"runs", std::vector(some.begin(), some.end())}});
  }
  return runs.size();
}

}  // namespace quorra::launcher
