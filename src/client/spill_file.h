#pragma once

#include "platform/env/disk.h"

namespace quorra::client {

struct SpillFile {
  std::shared_ptr<File> file;
  uint64_t room = 0;  // that has been set aside
};

// A file with room for `least` bytes; or for `most`, if that is little of what its disk has free.
// It may grow by `further` bytes, for which nothing is set aside. It has no name, so it goes with
// the process, however that ends. It is in $QUORRA_SPILL_DIR; or else in the first of $TMPDIR, /tmp
// and /var/tmp that is a disk, and would not be left nearly full; or failing those, in the run's
// restart folder. Throws DiskError, which says what was wrong with each.
SpillFile open_spill_file(uint64_t least, uint64_t most, uint64_t further);

}  // namespace quorra::client
