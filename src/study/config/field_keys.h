#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

constexpr int64_t kMostSteps = 1'000'000;

// The key `gauges`, of the study or of a field, whose place has so many cells.
void read_gauges(TomlTable& table, const estimator::EstimatorSpec& spec, uint64_t cells,
                 std::vector<uint64_t>& gauges);
// Sets the study's fields and sources from [fields]. Needs its places, steps, time and estimator.
void read_fields(TomlTable& top, Study& study);

}  // namespace quorra::study
