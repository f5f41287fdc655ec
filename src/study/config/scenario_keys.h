#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// Reads [scenarios], after read_design(). Only then does the design's table have a row for each
// run.
void read_scenarios(TomlTable& top, Study& study);

void read_compare_with(TomlTable& table, const Study& study, FieldSpec& field);

// Empty unless design.table seems to give the two other events. It follows "compare_with".
std::string why_unpaired(const Design& design, uint32_t scenario, uint32_t baseline);

// Empty unless so many runs would leave the scenarios with different draws. It follows the number.
std::string why_uneven(const estimator::Scenarios& scenarios, uint64_t runs);

}  // namespace quorra::study
