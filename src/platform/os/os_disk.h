#pragma once

#include <filesystem>
#include <memory>

#include "platform/env/disk.h"

namespace quorra::inline platform {

// Creates `directory` if need be, for its owner alone. Throws UserError if it cannot be used, or if
// another process is known to be using it. list() shows only regular files.
//
// Locks may fail to tell of such a process, so any that is there is *fenced* before this returns:
// each write or sync that it begins from then on throws DiskError, as does a sync that was under
// way. So the new Disk shows all that the old one ever reported as synced.
//
// Its files share about `most_descriptors`, however many are in use (file_pool.h).
std::unique_ptr<Disk> open_disk(const std::filesystem::path& directory,
                                size_t most_descriptors = SIZE_MAX);

// For a directory whose user is suspended on another machine, and so keeps its lock. From now on
// open_disk() goes by the fence alone, as where locks are local. Throws FileError.
void void_disk_lock(const std::filesystem::path& directory);

// The same on every machine that has this very folder, and different for another at the same path.
// 0 if the file system gives no way to tell.
uint64_t folder_identity(const std::filesystem::path& folder);

// The same for all the folders of one file system, on one machine. 0 if it cannot be told.
uint64_t device_identity(const std::filesystem::path& folder);

}  // namespace quorra::inline platform
