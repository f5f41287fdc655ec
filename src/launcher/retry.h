#pragma once

#include <vector>

#include "api/client/api_client.h"
#include "study/ids.h"

namespace quorra {

// Pardons the runs that have failed: all of them, or those among `only` unless that is empty.
// Returns how many. Throws ApiError.
size_t retry_failed_runs(ApiClient& api, const std::vector<RunId>& only = {});

}  // namespace quorra
