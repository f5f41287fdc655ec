#pragma once

#include <filesystem>

#include "study/study.h"

namespace quorra::study {

// As read_study(), for a study that `directory` may hold already.
//
// One that began with 0.4.0 may have runs whose rows of design.table would now be left out or
// refused, such as empty ones. Runs keep their rows, so its table is read as it was then.
Study read_study_to_start(const std::filesystem::path& study_file,
                          const std::filesystem::path& directory);

}  // namespace quorra::study
