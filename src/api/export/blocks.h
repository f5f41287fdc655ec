// Reads every cell of one epoch for an export, in bounded memory.
#pragma once

#include <thread>

#include "api/export/map_file.h"

namespace quorra::api {

constexpr std::chrono::minutes kExportTimeout{2};  // for one answer: longer than a failover

// Says whether to stop waiting for an answer that is late.
using Hurry = std::function<bool()>;

// Renews the pin of this answer of /v1/snapshot, for as long as the result lives.
std::jthread keep_pinned(const study::StudyDirectory& directory, const nlohmann::json& snapshot);

// Writes all the maps and kept values of the contents to the file. `progress` is as in
// ExportOptions. These functions throw std::runtime_error.
void fetch_maps(const study::StudyDirectory& directory, const Contents& contents, MapFile& file,
                const std::function<void(double)>& progress, const Hurry& hurry);
// The answer of /v1/accuracy.
nlohmann::json fetch_accuracy(const study::StudyDirectory& directory, const Contents& contents,
                              const Hurry& hurry);
std::vector<MapErrors> fetch_errors(const study::StudyDirectory& directory,
                                    const Contents& contents, const Hurry& hurry);

}  // namespace quorra::api
