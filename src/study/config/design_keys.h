// The keys of a study file that say what each run is given.
#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// Reads [design] and [parameters] into a study that has its `home`, seed and [runs]. The table is
// `table_text`, if that is given, and not the file that the study names.
void read_design(TomlTable design, TomlTable parameters, const std::optional<TableText>& table_text,
                 Study& study);

// Refuses an argument such as {inflw}, which would otherwise reach every solver as it is.
void check_placeholders(const TomlTable& runs, const Study& study);

// Throws UserError unless the first `runs` of the study `before` keep their parameters `after`.
void check_parameters_unchanged(const Study& before, const Study& after, uint32_t planned_runs,
                                uint32_t runs);

}  // namespace quorra::study
