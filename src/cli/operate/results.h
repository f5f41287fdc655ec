// Gets at a study's maps, whether or not it is running. Everything here throws UserError.
#pragma once

#include "api/export/export.h"

namespace quorra::cli {

// Whether the ranks' own files prove that a stopped study's maps.nc has its newest epoch, and
// an export would write the same again.
bool maps_file_is_current(const study::StudyDirectory& directory);

// export_maps(), with a progress bar, and giving up at Ctrl-C.
api::Exported export_with_progress(const study::StudyDirectory& directory,
                                   const study::Study& study, api::ExportOptions options);

}  // namespace quorra::cli
