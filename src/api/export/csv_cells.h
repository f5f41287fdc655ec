// What the gauges' table and a question's have in common.
#pragma once

#include "api/export/flat_maps.h"

namespace quorra::api {

constexpr char kByteOrderMark[] = "\xEF\xBB\xBF";  // without which Excel takes no file for UTF-8

// In quotes, and so that no spreadsheet takes it for a formula.
std::string as_text(const std::string& text);
// With just the digits that give it back. NaN is an empty cell.
std::string as_number(double value, const study::Field& field);

// The cells step, time, time_units and epoch.
std::string step_cells(const Contents& contents, const study::FieldSpec& field, size_t step);

// Each of the rest has a comma before each cell.

// For each scenario, the cells that count its runs and name it.
std::vector<std::string> scenario_cells(const Contents& contents);
// The set that weights a row's percentiles, and how many runs they leave out, if the study has
// either.
std::string weight_cells(const Contents& contents, const study::Field& field, size_t split,
                         uint32_t scenario);
// A column for each set of weights, and a run's cells there. `row` is as in RunOrder.
std::string run_weight_heads(const Contents& contents);
std::string run_weight_cells(const Contents& contents, size_t row);

}  // namespace quorra::api
