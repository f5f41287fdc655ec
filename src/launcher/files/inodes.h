// What a study's runs take of a quota of inodes, besides the files that they write themselves.
#pragma once

#include "study/study.h"

namespace quorra::launcher {

// Once they have all counted.
uint64_t inodes_left_by_runs(const study::RunsSpec& runs);
// While they go, for a study file that lies where it does now. Throws nothing: it is 0 if the
// inputs cannot be read, which the launcher will report.
uint64_t inodes_of_running_attempts(const study::Study& study);

}  // namespace quorra::launcher
