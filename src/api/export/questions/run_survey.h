#pragma once

#include "api/export/blocks.h"

namespace quorra::api {

// For the report: of each of the contents' kept fields that is no total, and in which the runs
// differ. A large field is judged from a sample. The epoch must be pinned. Throws
// std::runtime_error.
std::vector<NotableRuns> survey_runs(const study::StudyDirectory& directory,
                                     const Contents& contents, const Hurry& hurry);

}  // namespace quorra::api
