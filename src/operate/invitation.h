// Lets a host that cannot see a study's directory make a copy of its own. Throws UserError.
#pragma once

#include <filesystem>

#include "directory/directory.h"

namespace quorra {

// The file holds the study's secret, so only its owner may read it.
void write_invitation(const StudyDirectory& directory, const std::filesystem::path& file);

// Makes `path` a copy of the study's directory, or brings the copy that is there up to date.
void accept_invitation(const std::filesystem::path& file, const std::filesystem::path& path);

}  // namespace quorra
