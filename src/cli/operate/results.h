// Gets at a study's maps, whether or not it is running. Everything here throws UserError.
#pragma once

#include "api/export/export.h"
#include "cli/operate/servers.h"

namespace quorra::cli {

// Starts the study's servers, and returns once they are ready. They stop when the result is
// destroyed. It is null if they were running already. If `directory` is a copy, it becomes a study
// of its own.
std::unique_ptr<StartedStudy> start_if_stopped(study::StudyDirectory& directory);

// Whether the ranks' own files prove that a stopped study's maps.nc has its newest epoch, and
// an export would write the same again.
bool maps_file_is_current(const study::StudyDirectory& directory);

// export_maps(), with a progress bar, and giving up at Ctrl-C.
api::Exported export_with_progress(const study::StudyDirectory& directory,
                                   const study::Study& study, api::ExportOptions options);

}  // namespace quorra::cli
