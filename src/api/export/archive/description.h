// What a NetCDF export records of itself, so that it can be exported again without its study
// (docs/internals/formats.md). It is in a group of its own, which readers of the maps pass over.
#pragma once

#include "api/export/map_file.h"

namespace quorra::api {

constexpr char kArchiveGroup[] = "quorra-archive";  // no field can have this name

// The meshes and the description, for a NetCDF file that has all else. Throws std::runtime_error.
void put_archive_group(int file, const Contents& contents);

// These are the inverse, and throw nlohmann::json::exception. They give only what a file's writer
// reads: the study has no runs or servers, and the layout no shards.
study::Study described_study(const nlohmann::json& description);
study::Layout described_layout(const nlohmann::json& description, const study::Study& study);
// All that is of the epoch, but for the runs' parameters and the gauges' percentiles.
void describe_epoch(const nlohmann::json& description, Contents& contents);
std::vector<std::optional<Window>> described_windows(const nlohmann::json& description);

}  // namespace quorra::api
