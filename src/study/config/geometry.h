#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// The study's own place, from the top of the file, and then those under [places]. Needs the study's
// home.
std::vector<PlaceSpec> read_places(TomlTable& top, const Study& study);
// A [time] table, for so many steps.
TimeSpec read_time_table(TomlTable table, uint32_t steps);
// These throw UserError, which begins with `file`, if a map could be put at the wrong time or
// place. The readers above leave that to them, since a study that is stored with such a fault must
// open.
void check_date(const TimeSpec& time, const std::string& file);
void check_places_and_times(const Study& study, const std::string& file);
// Whether a field or a place may be called this. If not, it is refused as a key of `table`.
void check_name(const TomlTable& table, const std::string& name);

}  // namespace quorra::study
