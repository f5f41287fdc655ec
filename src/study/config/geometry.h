#pragma once

#include "study/config/section.h"
#include "study/study.h"

namespace quorra {

// The [mesh] table. Needs the study's cells and home.
MeshSpec read_mesh_table(StudySection section, const Study& study);
// The [time] table.
TimeSpec read_time_table(StudySection section);

}  // namespace quorra
