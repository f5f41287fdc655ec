#pragma once

#include "platform/env/disk.h"

namespace quorra::client {

// A file with room set aside for so many bytes. It has no name, so it goes with the process,
// however that ends. It is in $QUORRA_SPILL_DIR; or else in the first of $TMPDIR, /tmp and /var/tmp
// that is a disk, and would not be left nearly full; or failing those, in the run's restart folder.
// Throws DiskError, which says what was wrong with each.
std::shared_ptr<File> open_spill_file(uint64_t bytes);

}  // namespace quorra::client
