#pragma once

#include <filesystem>
#include <memory>

#include "platform/env/disk.h"
#include "platform/os/descriptor.h"

namespace quorra::inline platform {

// `file` is open for reading and writing. `path` is only for messages.
std::shared_ptr<File> make_os_file(Descriptor file, std::filesystem::path path);

// Opens a log for appending, or gives nothing. One that has another name, as in a backup that is
// made of hard links, is first replaced by a copy.
Descriptor open_log(const std::filesystem::path& path, int mode);

// By all such files of this process. It shows whether a slow disk is getting anywhere.
uint64_t bytes_read_from_files();

[[noreturn]] void throw_disk_error(std::string_view action, const std::filesystem::path& path,
                                   int code);

}  // namespace quorra::inline platform
