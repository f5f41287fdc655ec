#pragma once

#include "platform/os/os_file.h"

namespace quorra {

// A File that goes through the page cache, and paces its own write-back. It lost to direct I/O.
std::shared_ptr<File> make_cached_file(Descriptor file, std::filesystem::path path);

}  // namespace quorra
