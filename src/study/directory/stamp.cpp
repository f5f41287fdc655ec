#include "study/directory/stamp.h"

#include <sstream>

#include "platform/os/files.h"
#include "study/directory/spare.h"

namespace quorra::study {

std::optional<Stamp> stamp_in(const std::filesystem::path& folder) try {
  const auto text = unsealed(kStampName, read_file(folder / kStampName).value_or(""));
  if (!text) return std::nullopt;
  Stamp stamp;
  std::istringstream(*text) >> stamp.owner >> stamp.starts >> stamp.stopped >> stamp.file.inode >>
      stamp.file.birth_ns;
  return stamp;
} catch (const FileError& error) {
  if (!means_damage(error.code())) throw;
  return std::nullopt;
}

}  // namespace quorra::study
