#include "cli/operate/original.h"

#include <fmt/core.h>

#include "cluster/roster/roster.h"

namespace quorra::cli {

study::StudyDirectory open_original(const std::filesystem::path& path) {
  study::StudyDirectory directory(path);
  const std::string refusal = copy_refusal(directory.path(), origin_of(directory));
  if (!refusal.empty()) throw UserError(refusal);
  mend(directory);
  return directory;
}

void mend(const study::StudyDirectory& directory) {
  for (const std::filesystem::path& file : directory.mend()) {
    fmt::print(stderr, "warning: {} was lost or damaged, and has been written again.\n",
               file.string());
  }
}

study::Origin origin_of(const study::StudyDirectory& directory) {
  const study::Origin origin = study::examine_origin(directory.path());
  if (origin != study::Origin::kVouchedFor) return origin;
  const cluster::Roster roster(directory, cluster::Roster::Changes::kInMemory);
  const bool is_whole = roster.mode().kind == cluster::ServerMode::Kind::kDown ||
                        study::has_a_heartbeat(directory.path());
  return is_whole ? study::Origin::kMoved : origin;
}

std::string copy_refusal(const std::string& path, study::Origin origin) {
  if (origin == study::Origin::kVouchedFor) {
    return fmt::format(
        "{0} was copied or moved from a study that had not been stopped, so it may lack "
        "acknowledged runs.\n  Nothing was changed. If the original is left, stop it with `quorra "
        "down`, and copy it again. If not, `quorra restore --force --dir {0}` accepts the runs "
        "that are here, and the others are run again.",
        path);
  }
  if (origin != study::Origin::kMaybeCopy) return "";
  return fmt::format(
      "{0} may be a copy of a study's directory, or the study seen through another mount.\n  "
      "Nothing was changed. If it is a mount, give the command where the study was started. If it "
      "is a backup, `quorra restore` makes it a study of its own. If it is the study itself, moved "
      "to another disk or with a damaged file `origin`, start it once with {1}={0}",
      path, study::kOriginalVariable);
}

}  // namespace quorra::cli
