// Guesses whether a study's directory is a copy. The file `origin` records its own inode number and
// birth time, which no program that copies files can carry over. A second mount, such as sshfs,
// does not show them either, so the guess may refuse a command but must never set one off.
// Everything here throws UserError.
#pragma once

#include <cstdint>
#include <filesystem>
#include <iosfwd>
#include <optional>
#include <string>

namespace quorra::study {

// Names a directory that is not a copy, whatever it looks like.
// It lifts a false refusal, and has no gain to measure. Unset by default, because a real copy could
// then act on its original's data. Set it for one start, after moving a stopped study to another
// file system. See journal/guesses.md.
constexpr char kOriginalVariable[] = "QUORRA_ORIGINAL";

enum class Origin {
  kInPlace,
  kMoved,    // renamed, or mounted at another path
  kUnknown,  // the file and its spare are gone, as when scratch is cleaned of old files
  kMaybeCopy,
  kVouchedFor,  // it looks like a copy, but kOriginalVariable names it
};

Origin examine_origin(const std::filesystem::path& study_path);

// Whether servers are at work in this very directory, which shows it to be no copy. It watches
// their locks for a heartbeat, for up to three seconds.
bool has_a_heartbeat(const std::filesystem::path& study_path);

// Makes this directory an original. Done again, it also exposes any earlier copy that is later
// written over these very files.
void record_origin(const std::filesystem::path& study_path);
// The same for a directory that is in place, which can do without it if the disk is full.
void renew_origin(const std::filesystem::path& study_path);

// Makes it a possible copy.
void erase_origin(const std::filesystem::path& study_path);

// Writes the file again if it is lost or damaged, and its spare shows the directory to be in place.
// Says whether it did.
bool mend_origin(const std::filesystem::path& study_path);

// The directory that this one was copied from, if it is still there and has the same secret.
std::optional<std::filesystem::path> original_of(const std::filesystem::path& study_path);

// What tells a folder from a copy of it. Its numbers are 0 if they cannot be told.
struct Folder {
  static Folder at(const std::filesystem::path& path);
  // Renaming keeps those, but so does a snapshot.
  bool has_numbers_of(const Folder& other) const;
  bool is(const Folder& other) const { return path == other.path && has_numbers_of(other); }
  bool operator==(const Folder&) const = default;

  std::filesystem::path path;  // with its links followed
  uint64_t inode = 0;
  uint64_t birth_ns = 0;
};

// Data outside a study's directory is named by every copy of that, so a file beside it says whose
// it is, as of when its node last started.
struct DataOwner {
  std::string timeline;
  Folder study;
  Folder data;
  bool operator==(const DataOwner&) const = default;
};

std::ostream& operator<<(std::ostream& out, const DataOwner& owner);
std::istream& operator>>(std::istream& in, DataOwner& owner);

// Nothing if that file is missing or damaged.
std::optional<DataOwner> owner_of(const std::filesystem::path& data);
void record_owner(const std::filesystem::path& data, const DataOwner& owner);

}  // namespace quorra::study
