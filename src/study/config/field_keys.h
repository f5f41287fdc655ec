#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

constexpr int64_t kMostSteps = 1'000'000;

// Sets the study's fields and sources from [fields]. Needs its places, steps, time and estimator.
void read_fields(TomlTable& top, Study& study);

// Whether its maps depend on its being an arrival or a duration, and its name says neither.
bool is_a_doubtful_time(const FieldSpec& field, const Study& study);
// Whether only low_is_worse could show where dry ground ranks among the values of that source.
bool has_a_doubtful_mark(uint32_t index, const Study& study);

}  // namespace quorra::study
