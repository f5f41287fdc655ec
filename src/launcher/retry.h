#pragma once

#include <vector>

#include "api/client/api_client.h"
#include "study/ids.h"

namespace quorra::launcher {

// Pardons the runs that have failed: all of them, or those among `only` unless that is empty.
// Returns how many. Throws ApiError.
size_t retry_failed_runs(api::ApiClient& api, const std::vector<RunId>& only = {});

}  // namespace quorra::launcher
