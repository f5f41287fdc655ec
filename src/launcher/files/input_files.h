// Facts about the user's files, for all that plans, copies or compares them. Calls throw FileError.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>

#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

// Whether it is `folder` or lies in it, by their spelling.
bool is_within(const std::filesystem::path& path, const std::filesystem::path& folder);

// Any word of a command is tried as a path, so one that this user cannot follow is simply no path.
bool is_no_path(int error);

// Up to `most` bytes. None if it has gone, or this user may not read it.
std::string start_of(const std::filesystem::path& file, size_t most);

// Of its inode, size and both times, so any change of the file changes it. Zero if it is not there.
uint64_t stamp_of(const std::filesystem::path& file);

constexpr uint64_t kMostDigested = 16ULL << 30;
// Of all its bytes; or beyond that, of as many that are spread evenly. Zero if start_of() would
// give none. It is read once for each stamp.
uint64_t digest_of(const std::filesystem::path& file, study::FileState state);
// Of 4 MiB that are spread evenly, and its size.
uint64_t sample_of(const std::filesystem::path& file, study::FileState state);

// A script, a module, a program or a library.
bool is_code(const std::filesystem::path& file, mode_t mode);
// Such as a README, which no trial writes.
bool is_prose(const std::filesystem::path& name);
// A virtual environment of Python's, or conda's.
bool is_environment(const std::filesystem::path& folder);

// What editors and version control leave, and a batch system or `quorra run` prints.
bool is_litter(const std::filesystem::path& name);
bool is_log_of_a_job(const std::filesystem::path& name);
bool is_our_output(std::string_view text);
// These are inputs only if another input names them.
bool may_be_a_log(const std::filesystem::path& name, bool is_beside_study_file);
bool is_document(const std::filesystem::path& name);  // or a build's file, or a batch script

}  // namespace quorra::launcher
