// Guesses whether a study's directory is a copy. The file `origin` records its own inode number and
// birth time, which no program that copies files can carry over. A second mount, such as sshfs,
// does not show them either, so the guess may refuse a command but must never set one off.
// Everything here throws UserError.
#pragma once

#include <filesystem>
#include <optional>

namespace quorra::study {

// Names a directory that is not a copy, whatever it looks like.
constexpr char kOriginalVariable[] = "QUORRA_ORIGINAL";

enum class Origin {
  kInPlace,
  kMoved,    // renamed, mounted at another path, or vouched for by kOriginalVariable
  kUnknown,  // the file is gone, as when scratch is cleaned of old files
  kMaybeCopy,
};

Origin examine_origin(const std::filesystem::path& study_path);

// Makes this directory an original. Done again, it also exposes any earlier copy that is later
// written over these very files.
void record_origin(const std::filesystem::path& study_path);

// The directory that this one was copied from, if it is still there and has the same secret.
std::optional<std::filesystem::path> original_of(const std::filesystem::path& study_path);

}  // namespace quorra::study
