#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// Reads `estimator`, `percentiles`, `error` and `thresholds`, and so settles the estimator's kind.
void read_accuracy_keys(TomlTable& top, estimator::EstimatorSpec& spec);

// Lists the run counts that a stated error's memory is planned for. Refuses keys of [runs] that
// need one.
void plan_run_counts(TomlTable table, Study& study);
// The key `thresholds` of a field, which begins with those of the study.
void read_thresholds(TomlTable& table, estimator::EstimatorKind kind, Field& field);

}  // namespace quorra::study
