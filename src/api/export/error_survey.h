#pragma once

#include "api/client/survey.h"
#include "api/export/map_file.h"

namespace quorra::api {

// Of all the contents' maps that have a run. A large field is judged from a sample. The epoch must
// be pinned. Throws ApiError.
std::vector<MapErrors> survey_errors(const Contents& contents, const Survey::Source& source);

}  // namespace quorra::api
