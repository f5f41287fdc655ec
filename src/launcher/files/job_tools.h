// A folder at the top of each attempt's tree. It comes first on the job's PATH, and shows any
// launcher whether the job's command ran to its end. See journal/job-watcher.md.
#pragma once

#include "launcher/scheduler.h"
#include "study/directory/shared_inputs.h"

namespace quorra::launcher {

// By its name, as for gzip.
bool is_packed(const std::filesystem::path& file);

// Whether a dead end has the name of a compressed file.
bool may_be_unpacked(const study::UncopiedInputs& inputs);
// Gives the job a `find` that passes over no dead end unseen, and perhaps such a gzip, xz, bzip2
// and zstd. Throws FileError or filesystem_error.
void add_tools(const std::filesystem::path& top, JobSpec& spec, bool is_guarded,
               bool with_unpackers);

// For a watcher, before its command starts. Puts the tools on the PATH. Returns a mark, which is to
// be removed only if the command ends by itself.
std::filesystem::path begin_command();

// For a watcher whose command has ended before some of its processes. If those are about to be
// killed, `outputs` are the inodes of the files that they are writing.
void note_leftovers(const std::filesystem::path& mark, const std::vector<uint64_t>& outputs);
std::vector<uint64_t> outputs_of_leftovers(const std::filesystem::path& top);
// Also if a watcher was killed, and so could not tell. Throws FileError.
bool may_have_leftovers(const std::filesystem::path& top);

enum class CommandState : uint8_t { kUnwatched, kRunningOrKilled, kEnded };
// Throws FileError.
CommandState state_of_command(const std::filesystem::path& top);
// By the file system's clock. Throws filesystem_error.
std::filesystem::file_time_type end_of_command(const std::filesystem::path& top);

// Also as a shell tells of one.
bool is_by_a_signal(int wait_status);

}  // namespace quorra::launcher
