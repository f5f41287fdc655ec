#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// Reads [weights], `return_periods` and each field's `weighted`, after all the other keys. The file
// that weights.table names is not read if the study's `tables` are given.
void read_weights(TomlTable& top, const std::optional<std::string>& tables, Study& study);

// The designs of a study `before` and `after` an edit, less the columns that are only weights.
std::pair<Design, Design> designs_without_weights(const Study& before, const Study& after);

// Whether an edit changes nothing but the weights, return periods and withdrawals.
bool changes_only_weights(const Study& before, const Study& after);

}  // namespace quorra::study
