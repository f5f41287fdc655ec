// Tells a study's directory from a copy of it. The file `origin` records its own inode number and
// birth time, which no program that copies files can carry over.
#pragma once

#include <filesystem>
#include <optional>

namespace quorra::study {

// Makes this directory an original. Done again, it also exposes any earlier copy that is later
// written over these very files. Throws UserError.
void record_origin(const std::filesystem::path& study_path);

// False for a copy or a snapshot; true for a directory that has only been renamed, or is mounted
// at another path. Throws UserError if that cannot be told just now.
bool is_original(const std::filesystem::path& study_path);

// The directory that this one was copied from, if it is still there and has the same secret.
std::optional<std::filesystem::path> original_of(const std::filesystem::path& study_path);

}  // namespace quorra::study
