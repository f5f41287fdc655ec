#pragma once

#include <string>

#include "study/directory/directory.h"

namespace quorra::cli {

struct RestoreOptions {
  std::string data_dir;    // where the data that was under --data-dir is now, if it has moved
  std::string invitation;  // from a host that has been restored already, whose timeline it joins
  bool gathered = false;   // every rank's folder has been put in nodes/, whichever host had it
  bool force = false;      // though the study may be running elsewhere, or its data is newer
};

// Makes a backup begin a new timeline, so that nothing of the original's can take part. Nothing
// else changes a secret. Call it within take_turn(). Throws UserError.
void restore(const study::StudyDirectory& backup, const RestoreOptions& options);

// A restore is unfinished until its host has been started, and the others invited. The command
// that is given again then does only what is left.
bool has_unfinished_restore(const study::StudyDirectory& directory);
void finish_restore(const study::StudyDirectory& directory);

}  // namespace quorra::cli
