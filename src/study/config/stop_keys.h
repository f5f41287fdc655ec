// The study file's `runs.stop_at`.
#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// `runs.count` has been read.
void read_stop_at(TomlTable& table, RunsSpec& runs);
// Refuses counts at which the study, which is otherwise complete, could not soundly be judged.
void check_stop_at(const TomlTable& table, const Study& study);

}  // namespace quorra::study
