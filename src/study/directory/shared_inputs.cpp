#include "study/directory/shared_inputs.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>

#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

// Nobody can create it, and errors that quote it give the remedy.
constexpr char kNowhere[] = "/dev/null/name-it-in-the-script";

bool examine(const fs::path& path, int flags, struct statx& status) {
  const bool found = look([&] {
    return ::statx(AT_FDCWD, reach(path).c_str(), AT_STATX_FORCE_SYNC | flags, STATX_BASIC_STATS,
                   &status) == 0;
  });
  if (!found && may_pass(errno)) throw FileError("examine", path, errno);
  return found;
}

std::string reason_for(const SharedInput& changed) {
  if (changed.stand_in.empty())
    return fmt::format("{}, which all the runs share, was written while it ran", changed.original);
  return fmt::format(
      "a run wrote the copy of {} that the runs shared. The original is unharmed. "
      "This run will be started again, and each now gets a copy of its own",
      changed.original);
}

fs::path note_in(const fs::path& work_dir, uint32_t claim) {
  return work_dir / fmt::format(".uncopied-inputs-{}", claim);
}

UncopiedInputs read_note(const fs::path& work_dir, uint32_t claim) {
  if (!FileState::of(note_in(work_dir, claim))) return {};
  return decode<UncopiedInputs>(bytes_of(read_file(note_in(work_dir, claim)).value_or("")));
}

}  // namespace

std::optional<FileState> FileState::of(const fs::path& file) {
  struct statx status {};
  if (!examine(file, 0, status) || !S_ISREG(status.stx_mode)) return std::nullopt;
  return FileState{status.stx_size,
                   status.stx_mtime.tv_sec * 1'000'000'000 + status.stx_mtime.tv_nsec};
}

// An original that cannot be seen, as from a container, cannot have been read.
bool SharedInput::has_changed(const fs::path& runs) const {
  if (stand_in.empty()) return FileState::of(original).value_or(state) != state;
  return FileState::of(runs / stand_in) != state;
}

void DeadEnd::make(const fs::path& work_dir) const {
  if (::symlink(kNowhere, reach(work_dir / path).c_str()) != 0)
    throw FileError("create", work_dir / path, errno);
  watch(work_dir);
}

void DeadEnd::watch(const fs::path& work_dir) const {
  const fs::path link = reach(work_dir / path);
  const std::array<timespec, 2> never_read = {{{}, {.tv_nsec = UTIME_OMIT}}};
  if (::utimensat(AT_FDCWD, link.c_str(), never_read.data(), AT_SYMLINK_NOFOLLOW) != 0)
    throw FileError("create", work_dir / path, errno);
}

// One that the run has moved or replaced may have been tried first.
bool DeadEnd::was_tried(const fs::path& work_dir) const {
  struct statx status {};
  return !examine(work_dir / path, AT_SYMLINK_NOFOLLOW, status) || status.stx_atime.tv_sec != 0;
}

bool shows_use_of_dead_ends(const fs::path& work_dir) {
  const DeadEnd trial = {".dead-end"};
  trial.make(work_dir);
  std::ignore = ::access(reach(work_dir / trial.path).c_str(), F_OK);
  const bool shows = trial.was_tried(work_dir);
  ::unlink(reach(work_dir / trial.path).c_str());
  return shows;
}

void note_uncopied_inputs(const fs::path& work_dir, uint32_t claim, const UncopiedInputs& inputs) {
  if (!inputs.shared.empty() || !inputs.dead_ends.empty())
    replace_hint(note_in(work_dir, claim), text_of(encode(inputs)));
}

std::optional<InputFault> fault_in_inputs(const fs::path& work_dir, uint32_t claim) {
  const UncopiedInputs inputs = read_note(work_dir, claim);
  for (const SharedInput& input : inputs.shared) {
    if (input.has_changed(work_dir.parent_path().parent_path())) return {{reason_for(input)}};
  }
  InputFault fault;
  for (const DeadEnd& dead_end : inputs.dead_ends) {
    if (dead_end.was_tried(work_dir)) fault.missed.push_back(dead_end.original);
  }
  if (fault.missed.empty()) return std::nullopt;
  fault.reason = fmt::format(
      "it looked into {}, which it had not been given. It will be started again, and each run now "
      "gets a copy of that",
      fault.missed.front());
  return fault;
}

// One that cannot be replaced, as on a full disk, stays as it is.
void open_dead_ends(const fs::path& work_dir, uint32_t claim) {
  const DeadEnd draft = {".dead-end"};
  const fs::path link = reach(work_dir / draft.path);
  for (const DeadEnd& dead_end : read_note(work_dir, claim).dead_ends) {
    if (!dead_end.is_in_its_place || ::symlink(dead_end.original.c_str(), link.c_str()) != 0)
      continue;
    draft.watch(work_dir);
    ::rename(link.c_str(), reach(work_dir / dead_end.path).c_str());
  }
}

}  // namespace quorra::study
