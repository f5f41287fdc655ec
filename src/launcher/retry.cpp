#include "launcher/retry.h"

#include <fmt/format.h>

#include <algorithm>

namespace quorra::launcher {
namespace {

// A run that has failed gives up its place in the window, which has a tenth to spare.
void warn_if_too_late_for_the_window(api::ApiClient& api, size_t retried) {
  const nlohmann::json stated = api.get("/v1/study").at("stated_error");
  if (stated.is_null() || stated.at("window").is_null()) return;
  if (retried <= stated.at("window").get<size_t>() / 10) return;
  fmt::print(stderr,
             "warning: {} runs will be counted later than the stated error assumes.\n"
             "  If many of them have extreme values, some cells may end outside it. The final "
             "report checks every cell.\n"
             "  If they stay failed (`quorra cancel`), it gives the error among the other runs.\n",
             retried);
}

}  // namespace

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
  if (count > 0) warn_if_too_late_for_the_window(api, count);
  return count;
}

}  // namespace quorra::launcher
