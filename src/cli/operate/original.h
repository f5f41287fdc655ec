// How a command opens a study. Everything here throws UserError.
#pragma once

#include <string>

#include "study/directory/directory.h"
#include "study/directory/origin.h"

namespace quorra::cli {

// Refuses a possible copy, whose secret and addresses would lead a command to its original.
study::StudyDirectory open_original(const std::filesystem::path& path);

// Writes again the entries that are lost or damaged, and names them. Not for a possible copy.
void mend(const study::StudyDirectory& directory);

// As study::examine_origin(). The owner's word cannot make up for runs that were acknowledged after
// their files had been copied, so a study that may have been running stays kVouchedFor, and any
// other is kMoved.
study::Origin origin_of(const study::StudyDirectory& directory);

// The fact and the remedies, if a directory of that origin is to be refused; or else empty.
std::string copy_refusal(const std::string& path, study::Origin origin);

}  // namespace quorra::cli
