#pragma once

#include <filesystem>
#include <memory>

#include "platform/env/disk.h"

namespace quorra::inline platform {

// Creates `directory` if need be, for its owner alone, and keeps other processes out of it for as
// long as the Disk lives. Throws UserError if one is there already, or if it cannot be used.
// list() shows only regular files.
std::unique_ptr<Disk> open_disk(const std::filesystem::path& directory);

}  // namespace quorra::inline platform
