// Inputs that the launcher links are the same files for every run, and a script may write them
// without its command showing it. So the launcher notes their state in each work directory, and the
// solver's library compares it before the run can count. The reasons for each rule are in
// journal/bugs/script-rewrites-a-shared-input.md.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "platform/base/codec.h"

namespace quorra::study {

struct SharedFile {
  std::string path;
  int64_t written_ns = 0;
  int64_t read_ns = 0;
  // A file that still begins and ends its first `size` bytes so has only been appended to.
  uint64_t size = 0;
  uint64_t ends = 0;
  QUORRA_FIELDS(path, written_ns, read_ns, size, ends)

  // Nothing, unless it is a regular file.
  static std::optional<SharedFile> examine(const std::filesystem::path& path);
};

struct SharedInputs {
  std::vector<SharedFile> files;
  // A new file in one of these is an input too, if it has one of the sorted `names`.
  std::vector<std::string> folders;
  std::vector<std::string> names;
  std::vector<std::string> old;  // the paths with such names that are not new
  QUORRA_FIELDS(files, folders, names, old)
};

// Up to `most` bytes, or none if it cannot be read. This does not show as a reading of the file, if
// that is the user's own.
std::string peek(const std::filesystem::path& file, size_t most, uint64_t offset = 0);

// By its first bytes.
bool is_program(const std::filesystem::path& file);

// `claim` is the attempt's token, so that no other study's note is taken for its own. Throws
// FileError.
void note_shared_inputs(const std::filesystem::path& work_dir, uint32_t claim,
                        const SharedInputs& inputs);

// Throws UserError if one has been rewritten since the note, and may have been read. Without a
// note, nothing is shared.
void check_shared_inputs(const std::filesystem::path& work_dir, uint32_t claim);

}  // namespace quorra::study
