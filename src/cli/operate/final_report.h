// report.txt, which describes the maps.nc beside it. Everything here throws UserError.
#pragma once

#include "api/client/api_client.h"
#include "api/export/export.h"

namespace quorra::cli {

// Where maps.nc or the report is kept, from an edit that makes it untrue until it is written again.
inline std::filesystem::path outdated(const study::StudyDirectory& directory, study::Entry entry) {
  return (directory.path() / entry) += ".outdated";
}

// Whether the directory has one that Quorra wrote, even if that is outdated.
bool has_report(const study::StudyDirectory& directory);

// Whether it has one that describes other maps than those of this identity.
bool has_stale_report(const study::StudyDirectory& directory, const api::MapsIdentity& maps);

// Writes it, from the servers that have just given these maps. Returns it as it should be printed,
// with only the first of the failed runs.
std::string write_report(api::ApiClient& api, const study::StudyDirectory& directory,
                         const api::Exported& exported);

}  // namespace quorra::cli
