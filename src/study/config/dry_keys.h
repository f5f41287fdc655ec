// What a study file says of dry ground, and of the dangerous end of each field.
#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// Whether it has the name or the units of a time of arrival. That is a guess, which only the
// studies of earlier releases still follow.
bool is_an_arrival_time(const FieldSpec& field);

// Sets the study's dry marks, and its doubt about them. `of_sources` describes each source, and
// each of those comes after all that it is made from.
void choose_marks(TomlTable& tables, std::span<const FieldSpec> of_sources, Study& study);

// Throws UserError if a field has return levels whose end is in doubt, unless it had them `before`.
void check_worse_ends(const Study& study, const Weights& before = {});

}  // namespace quorra::study
