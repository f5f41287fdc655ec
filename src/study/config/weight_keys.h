#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// Reads [weights], `return_periods` and each field's `weighted`, after all the other keys. The file
// that weights.table names is not read if the study's `tables` are given.
void read_weights(TomlTable& top, const std::optional<TableText>& tables, Study& study);

// How many of the table's runs have an annual rate, and lie beyond runs.count.
size_t events_left_out(const Study& study);
// Throws UserError if any does, unless the study's file has weights.partial.
void check_no_event_is_left_out(const Study& study);

// Throws UserError if the edit may have sorted a table of weights that does not name its runs.
void check_weights_unsorted(const Study& before, const Study& after);

// The columns of design.table that are weights, and for which the study's file has no placeholder.
// They may change, so they are none of a run's parameters.
std::vector<std::string> columns_of_weights_alone(const Study& study);

// All that a run's results can depend on.
Design design_without_weights(const Study& study);

// The designs of a study `before` and `after` an edit, less the columns that are only weights.
std::pair<Design, Design> designs_without_weights(const Study& before, const Study& after);

// Whether an edit changes nothing but the weights, return periods, withdrawals and runs.count.
bool changes_only_weights(const Study& before, const Study& after);

// A run's row of its `parameters`, but for the columns of weights alone, which may change. Each has
// its name, the name of its type, and its text, and a zero byte follows each of those.
std::string parameters_for_solver(const Study& study, const ParameterTable& parameters, RunId run);

}  // namespace quorra::study
