#include "launcher/files/safe_moves.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <fstream>
#include <random>

#include "launcher/files/result_lists.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/process.h"
#include "study/directory/shared_inputs.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;

// Returns errno, or 0. NFS can refuse to replace a file only in link(). Older BeeGFS does that only
// within a folder, so the answer is then EXDEV, as for another disk.
int rename_unless_taken(const fs::path& from, const fs::path& to) {
  const fs::path source = reach(from), target = reach(to);
  if (::renameat2(AT_FDCWD, source.c_str(), AT_FDCWD, target.c_str(), RENAME_NOREPLACE) == 0)
    return 0;
  if (errno != EINVAL && errno != ENOSYS) return errno;
  if (::link(source.c_str(), target.c_str()) == 0) return ::unlink(source.c_str()) == 0 ? 0 : errno;
  return errno == EPERM && from.parent_path() != to.parent_path() ? EXDEV : errno;
}

}  // namespace

bool is_taken(const fs::path& path) { return fs::exists(fs::symlink_status(reach_name(path))); }

bool have_same_bytes(const fs::path& one, const fs::path& other) {
  const auto first = study::FileState::of(one), second = study::FileState::of(other);
  if (!first || !second || first->size != second->size) return false;
  std::ifstream a(reach(one)), b(reach(other));
  std::string from_a(1 << 16, '\0'), from_b = from_a;
  while (a && b && from_a == from_b) {
    a.read(from_a.data(), std::ssize(from_a));
    b.read(from_b.data(), std::ssize(from_b));
  }
  return a.eof() && b.eof() && from_a == from_b;
}

void make_closed_folders(const fs::path& folder) {
  if (is_taken(folder)) return;
  make_closed_folders(folder.parent_path());
  if (::mkdir(reach(folder).c_str(), 0755) != 0 && errno != EEXIST)
    throw fs::filesystem_error("cannot create", folder, {errno, std::generic_category()});
}

fs::path new_draft_beside(const fs::path& path) {
  return path.parent_path() / fmt::format("{}-{:08x}", kResultLists, std::random_device()());
}

void sync_path(const fs::path& path) {
  const Descriptor file(open_file(path.c_str(), O_RDONLY | O_NOFOLLOW | O_NONBLOCK));
  if (file ? ::fsync(file.get()) != 0 && errno != EINVAL : may_pass(errno))
    throw FileError("write", path, errno);
}

void open_to_owner(const fs::path& folder) {
  std::error_code not_ours;  // as from a container
  const fs::file_status status = fs::symlink_status(reach_name(folder), not_ours);
  if (fs::is_directory(status) && (~status.permissions() & fs::perms::owner_all) != fs::perms::none)
    fs::permissions(reach(folder), fs::perms::owner_all, fs::perm_options::add, not_ours);
}

void remove_whole(const fs::path& path) {
  std::error_code error, ignored;
  fs::remove_all(reach_name(path), error);
  if (!error) return;
  open_to_owner(path);
  for (fs::recursive_directory_iterator entry(reach(path), error), end; entry != end;
       entry.increment(error))
    open_to_owner(entry->path());
  fs::remove_all(reach_name(path), ignored);
}

void copy_whole(const fs::path& from, const fs::path& to) {
  const Descriptor source(open_file(from.c_str(), O_RDONLY | O_DIRECTORY));
  const Descriptor folder(open_file(to.parent_path().c_str(), O_RDONLY | O_DIRECTORY));
  if (!source || !folder) throw FileError("copy", from, errno);
  const auto way = [](const Descriptor& held) {
    return fs::path(fmt::format("/proc/{}/fd/{}/", ::getpid(), held.get()));
  };
  const ToolResult result =
      run_tool({"cp", "-aT", "--reflink=auto", way(source), way(folder) / to.filename()},
               own_environment(), std::chrono::hours(24));
  if (result.succeeded) return sync_file_system(to);
  remove_whole(to);
  throw FileError(fmt::format("cannot copy {}: {}", from.string(), result.output), EIO);
}

bool move_unless_taken(const fs::path& from, const fs::path& to) {
  int error = rename_unless_taken(from, to);
  if (error == EXDEV && is_taken(to)) error = EEXIST;
  if (error == EXDEV) {
    const fs::path draft = new_draft_beside(to);
    try {
      fs::copy(reach_name(from), reach(draft), fs::copy_options::copy_symlinks);
      if (!fs::is_symlink(reach_name(draft)))
        fs::last_write_time(reach(draft), fs::last_write_time(reach(from)));
      sync_path(draft);
      error = rename_unless_taken(draft, to);
    } catch (const std::runtime_error&) {
      remove_file(draft);
      throw;
    }
    if (error) remove_file(draft);
  } else if (!error) {
    return true;
  }
  if (error && error != EEXIST) throw FileError("write", to, error);
  if (error && !have_same_bytes(from, to)) return false;
  sync_path(to.parent_path());  // the other disk may be the first to forget its copy
  remove_file(from);
  return true;
}

}  // namespace quorra::launcher
