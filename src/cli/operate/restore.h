// The two ways in which a copy of a study's directory comes to serve. Each begins a new timeline,
// so that nothing of the original's can take part. The caller holds the setup lock. Everything here
// throws UserError.
#pragma once

#include <filesystem>
#include <string>

#include "study/directory/directory.h"

namespace quorra::cli {

// For a copy that is being started. Refuses unless it holds every rank's data.
void separate_copy(const study::StudyDirectory& copy);

struct RestoreOptions {
  std::string data_dir;    // where the data that was under --data-dir is now, if it has moved
  std::string invitation;  // from a host that has been restored already, whose timeline it joins
};

// For a backup, whose nodes' data may be on other disks and hosts.
void restore(const study::StudyDirectory& backup, const RestoreOptions& options);

}  // namespace quorra::cli
