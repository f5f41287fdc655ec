#pragma once

#include <vector>

#include "api/client/api_client.h"
#include "study/ids.h"

namespace quorra::launcher {

// Throws ApiError.
std::vector<RunId> failed_runs(api::ApiClient& api);

// Resets the failures of the runs that have failed, so that they are tried again: all of them, or
// those among `only` unless that is empty. Returns how many. Throws ApiError.
size_t retry_failed_runs(api::ApiClient& api, const std::vector<RunId>& only = {});

}  // namespace quorra::launcher
