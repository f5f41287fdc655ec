#pragma once

#include <filesystem>

#include "platform/env/disk.h"

namespace quorra::client {

// A folder in which all of a run's MPI ranks write, so it is neither locked nor fenced, as that of
// open_disk() is. It is made with its first file. Besides what a Disk throws, there is FileError.
std::shared_ptr<Disk> open_shared_folder(const std::filesystem::path& folder);

}  // namespace quorra::client
