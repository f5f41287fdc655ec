#include "study/directory/shared_inputs.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

fs::path note_in(const fs::path& work_dir, uint32_t claim) {
  return work_dir / fmt::format(".large-inputs-{}", claim);
}

}  // namespace

std::optional<FileState> FileState::of(const fs::path& file) {
  struct statx status {};
  const bool found = look([&] {
    return ::statx(AT_FDCWD, reach(file).c_str(), AT_STATX_FORCE_SYNC, STATX_BASIC_STATS,
                   &status) == 0;
  });
  if (!found && may_pass(errno)) throw FileError("examine", file, errno);
  if (!found || !S_ISREG(status.stx_mode)) return std::nullopt;
  return FileState{status.stx_size,
                   status.stx_mtime.tv_sec * 1'000'000'000 + status.stx_mtime.tv_nsec};
}

// An original that cannot be seen, as from a container, cannot have been read.
bool SharedInput::has_changed(const fs::path& runs) const {
  if (stand_in.empty()) return FileState::of(original).value_or(state) != state;
  return FileState::of(runs / stand_in) != state;
}

void note_shared_inputs(const fs::path& work_dir, uint32_t claim,
                        const std::vector<SharedInput>& inputs) {
  if (!inputs.empty()) replace_hint(note_in(work_dir, claim), text_of(encode(inputs)));
}

std::optional<std::string> changed_shared_input(const fs::path& work_dir, uint32_t claim) {
  if (!FileState::of(note_in(work_dir, claim))) return std::nullopt;
  const std::string note = read_file(note_in(work_dir, claim)).value_or("");
  for (const SharedInput& input : decode<std::vector<SharedInput>>(bytes_of(note))) {
    if (!input.has_changed(work_dir.parent_path().parent_path())) continue;
    return input.stand_in.empty()
               ? fmt::format("{}, which all the runs share, was written while it ran",
                             input.original)
               : fmt::format(
                     "a run wrote the copy of {} that the runs shared. The original is unharmed. "
                     "This run will be started again, and each now gets a copy of its own",
                     input.original);
  }
  return std::nullopt;
}

}  // namespace quorra::study
