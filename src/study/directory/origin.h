// Guesses whether a study's directory is a copy. The file `origin` records its own inode number and
// birth time, which no program that copies files can carry over. A second mount, such as sshfs,
// does not show them either, so the guess may refuse a command but must never set one off.
// Everything here throws UserError.
#pragma once

#include <filesystem>
#include <optional>
#include <string>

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
// The same for a directory that is in place, which can do without it if the disk is full.
void renew_origin(const std::filesystem::path& study_path);

// The directory that this one was copied from, if it is still there and has the same secret.
std::optional<std::filesystem::path> original_of(const std::filesystem::path& study_path);

// Data outside a study's directory is named by every copy of that, so a file beside it says whose
// it is.
struct DataOwner {
  std::string timeline;
  std::filesystem::path study_path;  // when the node last started
  bool operator==(const DataOwner&) const = default;
};

// Nothing if that file is missing or damaged.
std::optional<DataOwner> owner_of(const std::filesystem::path& data);
void record_owner(const std::filesystem::path& data, const DataOwner& owner);

}  // namespace quorra::study
