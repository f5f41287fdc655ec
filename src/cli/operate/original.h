// How a command opens a study. Everything here throws UserError.
#pragma once

#include <string>

#include "study/directory/directory.h"

namespace quorra::cli {

// Refuses a possible copy, whose secret and addresses would lead a command to its original.
study::StudyDirectory open_original(const std::filesystem::path& path);

// Writes again the entries that are lost or damaged, and names them. Not for a possible copy.
void mend(const study::StudyDirectory& directory);

// The fact and the remedies, for that refusal.
std::string copy_refusal(const std::string& path);

}  // namespace quorra::cli
