#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

constexpr int64_t kMostSteps = 1'000'000;

// Sets the study's fields and sources from [fields]. Needs its places, steps, time and estimator.
void read_fields(TomlTable& top, Study& study);

}  // namespace quorra::study
