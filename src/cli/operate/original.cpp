#include "cli/operate/original.h"

#include <fmt/core.h>

#include "study/directory/origin.h"

namespace quorra::cli {

study::StudyDirectory open_original(const std::filesystem::path& path) {
  study::StudyDirectory directory(path);
  if (study::examine_origin(path) == study::Origin::kMaybeCopy)
    throw UserError(copy_refusal(directory.path()));
  mend(directory);
  return directory;
}

void mend(const study::StudyDirectory& directory) {
  for (const std::filesystem::path& file : directory.mend()) {
    fmt::print(stderr, "warning: {} was lost or damaged, and has been written again.\n",
               file.string());
  }
}

std::string copy_refusal(const std::string& path) {
  return fmt::format(
      "{0} may be a copy of a study's directory, or the study seen through another mount.\n  "
      "Nothing was changed. If it is a mount, give the command where the study was started. If it "
      "is a backup, `quorra restore` makes it a study of its own. If it is the study itself, moved "
      "to another disk or with a damaged file `origin`, start it once with {1}={0}",
      path, study::kOriginalVariable);
}

}  // namespace quorra::cli
