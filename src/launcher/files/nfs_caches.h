// One machine may mount an export of NFS twice, with a cache for each mount. Version 4 then tells
// neither of what the other changes. See journal/bugs/a-second-mount-keeps-the-last-runs-files.md.
#pragma once

#include <filesystem>

namespace quorra::launcher {

// Whether this machine has such a second cache of that folder, in any mount namespace.
// Throws FileError.
bool has_a_second_cache(const std::filesystem::path& folder);

}  // namespace quorra::launcher
