#include "study/directory/saves.h"

#include <fstream>

#include "platform/base/bytes.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::study {

namespace fs = std::filesystem;

uint64_t digest_of_solvers_files(const fs::path& folder) {
  uint64_t digest = 0;
  if (!is_there(folder)) return digest;
  for (const fs::directory_entry& file : fs::recursive_directory_iterator(
           reach(folder), fs::directory_options::skip_permission_denied)) {
    std::error_code gone;
    if (!file.is_regular_file(gone) || file.path().parent_path().filename() == kSavesFolder)
      continue;
    // A file's time may be coarse, and on NFS it may be stale until the file is opened.
    std::string head(4096, '\0');
    std::ifstream(file.path()).read(head.data(), std::ssize(head));
    digest +=
        checksum(bytes_of(head + file.path().filename().native()),
                 file.file_size(gone) + file.last_write_time(gone).time_since_epoch().count());
  }
  return digest;
}

}  // namespace quorra::study
