// report.txt, which describes the maps.nc beside it. Everything here throws UserError.
#pragma once

#include "api/client/api_client.h"
#include "api/export/export.h"

namespace quorra::cli {

// Whether the directory has one that Quorra wrote.
bool has_report(const study::StudyDirectory& directory);

// Whether it has one that describes other maps than those of this identity.
bool has_stale_report(const study::StudyDirectory& directory, const api::MapsIdentity& maps);

// Writes it, from the servers that have just given these maps. Returns it as it should be printed,
// with only the first of the failed runs.
std::string write_report(api::ApiClient& api, const study::StudyDirectory& directory,
                         const api::Exported& exported);

}  // namespace quorra::cli
