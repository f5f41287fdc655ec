// The inputs that are too large to copy for each attempt. The launcher notes their state in the
// work directory, and the solver's library compares it before the run can count, since the servers
// acknowledge a run without asking the launcher.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::study {

// What any write to a file changes.
struct FileState {
  uint64_t size = 0;
  int64_t written_ns = 0;
  QUORRA_FIELDS(size, written_ns)
  bool operator==(const FileState&) const = default;

  // From the file server, and not from this machine's cache. Nothing if it is no regular file.
  // Throws FileError.
  static std::optional<FileState> of(const std::filesystem::path& file);
};

struct SharedInput {
  std::string original;
  std::string stand_in;  // within runs/; or empty, if the attempts are given the original
  FileState state;       // of what they are given
  QUORRA_FIELDS(original, stand_in, state)

  // Throws FileError.
  bool has_changed(const std::filesystem::path& runs) const;
};

// In these, `claim` is the attempt's token, so that no other study's note is taken for its own.
// They throw FileError.
void note_shared_inputs(const std::filesystem::path& work_dir, uint32_t claim,
                        const std::vector<SharedInput>& inputs);

// Why the attempt must not count, if one of its shared inputs has changed since the note.
std::optional<std::string> changed_shared_input(const std::filesystem::path& work_dir,
                                                uint32_t claim);

}  // namespace quorra::study
