#pragma once

#include "study/config/toml_table.h"
#include "study/study.h"

namespace quorra::study {

// The [mesh] table. Needs the study's cells and home.
MeshSpec read_mesh_table(TomlTable table, const Study& study);
// The [time] table.
TimeSpec read_time_table(TomlTable table);

}  // namespace quorra::study
