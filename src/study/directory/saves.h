// What the launcher and the solver's library both know of a run's restart folder.
#pragma once

#include <cinttypes>
#include <cstdio>
#include <filesystem>
#include <optional>
#include <string>

namespace quorra::study {

constexpr char kRestartDirVariable[] = "QUORRA_RESTART_DIR";
// Any text that changes with the model or the run's parameters. A save is good only under the same.
constexpr char kModelVariable[] = "QUORRA_MODEL";
// For a run that goes on after a restore: the earlier timeline that its saves belong to.
constexpr char kSavesTimelineVariable[] = "QUORRA_SAVES_TIMELINE";

// In the restart folder: all that Quorra writes there.
constexpr char kSavesFolder[] = ".quorra-saves";
// In that: a resume was refused, so the launcher is to give the next attempt an empty folder.
constexpr char kRefusedMark[] = "refused";
// It adds this and the attempt to the name of the old one.
constexpr char kSetAside[] = ".refused-";
// The first time that the run sent. It outlasts a refusal, as a checkpoint kept elsewhere would.
constexpr char kBeganNote[] = "began";
// In a copy of the folder: when the first one was made, in seconds since 1970. The feed reads it.
constexpr char kBornNote[] = "born";
// The attempt saved, and then finished before its end, which is taken as asking to be continued.
inline std::string pause_mark_of(uint32_t attempt) { return std::to_string(attempt) + ".paused"; }

// Changes whenever the solver's own files in its restart folder do. It is 0 if there are none.
// Throws FileError or filesystem_error.
uint64_t digest_of_solvers_files(const std::filesystem::path& folder);

// The name of the file that is written last of a save, and says that it is whole.
struct SaveName {
  uint32_t attempt = 0;
  int64_t checkpoint = 0;
  auto operator<=>(const SaveName&) const = default;

  std::string stem() const { return std::to_string(attempt) + "-" + std::to_string(checkpoint); }
  std::string text() const { return stem() + ".save"; }
  static std::optional<SaveName> of(const std::string& file) {
    SaveName name;
    std::sscanf(file.c_str(), "%9" SCNu32 "-%19" SCNd64, &name.attempt, &name.checkpoint);
    return name.text() == file ? std::optional(name) : std::nullopt;
  }
};

}  // namespace quorra::study
