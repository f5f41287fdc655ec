// The keys that give a field an error in its own units, and so make it a binned field.
#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// Reads `absolute_error`, `relative_error`, `confirm_relative_error` and `expected_range`. `field`
// has its units and keep_values, and any error and range that it takes from its source.
void read_error_in_units(TomlTable& table, const Study& study, FieldSpec& field);

}  // namespace quorra::study
