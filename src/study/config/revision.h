#pragma once

#include <filesystem>

#include "study/study.h"

namespace quorra::study {

// Throws UserError unless `revised` may take the place of `before` in the study's `directory`:
// nothing may change that gives meaning to the runs that have been counted. A count may be
// taken back as far as `runs_taken`, since the servers may have refused the rest.
void check_revision(const Study& before, const Study& revised,
                    const std::filesystem::path& directory, uint32_t runs_taken = UINT32_MAX);

}  // namespace quorra::study
