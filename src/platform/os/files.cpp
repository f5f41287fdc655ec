#include "platform/os/files.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>
#include <mutex>
#include <random>
#include <thread>
#include <utility>
#include <vector>

#include "platform/base/errors.h"
#include "platform/os/accounts.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/held_folder.h"
#include "platform/os/write_all.h"

namespace quorra::inline platform {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void fail(std::string_view action, const fs::path& path, int error) {
  throw FileError(fmt::format("cannot {} {}: {}.\n  Check that its disk has room, and that you may "
                              "write there.",
                              action, path.string(), std::strerror(error)),
                  error);
}

// Not made absolute: the current folder stays the same when it is renamed, but its path does not.
fs::path folder_of(const fs::path& path) {
  return path.has_parent_path() ? path.parent_path() : ".";
}

std::optional<struct stat> status_of(const fs::path& path) {
  struct stat status;
  if (look([&] { return ::stat(reach(path).c_str(), &status) == 0; })) return status;
  if (shows_absence(errno)) return std::nullopt;
  throw FileError("examine", path, errno);
}

bool read_once(const fs::path& path, std::string& contents) {
  const int descriptor = open_file(path.c_str(), O_RDONLY);
  if (descriptor < 0) return false;
  contents.clear();
  char block[16384];
  ssize_t size;
  while ((size = TEMP_FAILURE_RETRY(::read(descriptor, block, sizeof block))) > 0) {
    if (struct stat status{}; contents.size() == sizeof block && ::fstat(descriptor, &status) == 0)
      contents.reserve(
          status.st_size);  // or a large file is copied each time that its room doubles
    contents.append(block, size);
  }
  const int error = errno;
  ::close(descriptor);
  errno = error;
  return size == 0;
}

bool list_once(const fs::path& folder, std::vector<std::string>& names) {
  names.clear();
  std::error_code error;
  for (fs::directory_iterator entry = open_folder(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    names.push_back(entry->path().filename());
  }
  errno = error.value();
  return !error;
}

// Tells `on_failure` of each path that may be there, but cannot be read.
std::map<std::string, std::string> read_each(const fs::path& folder, const auto& on_failure) {
  std::vector<std::string> names;
  if (!look([&] { return list_once(folder, names); }) && !shows_absence(errno)) on_failure(folder);
  std::map<std::string, std::string> files;
  for (const std::string& name : names) {
    if (name.starts_with('.')) continue;
    const fs::path file = folder / name;
    if (auto contents = try_read_file(file)) {
      files[name] = std::move(*contents);
    } else if (!shows_absence(errno) && errno != EISDIR) {
      on_failure(file);
    }
  }
  return files;
}

// False if that fails; errno says why. A folder that may be written but not read cannot be synced,
// nor can any on some file systems, and neither is a reason to refuse it.
bool sync_name_of(const fs::path& path) {
  const fs::path above = folder_of(path);
  Descriptor folder;
  look([&] { return bool(folder = Descriptor(open_file(above.c_str(), O_RDONLY))); });
  if (!folder) return errno == EACCES;
  return ::fsync(folder.get()) == 0 || errno == EINVAL || errno == ENOTSUP || errno == ENOSYS;
}

void make_folder_of(const fs::path& path) {
  const fs::path folder = folder_of(path);
  if (!make_folder(folder)) fail("create", folder, errno);
}

constexpr std::string_view kGuardedSuffix = ".guarded-draft";
thread_local std::function<void()> write_guard;

fs::path draft_of(const fs::path& path) {
  return folder_of(path) / fmt::format(".{}.{:x}{}", path.filename().string(),
                                       std::random_device()(), write_guard ? kGuardedSuffix : "");
}

bool rename_draft(const fs::path& draft, const fs::path& path) {
  try {
    WriteGuard::check();
  } catch (...) {
    ::unlink(reach(draft).c_str());
    throw;
  }
  return ::rename(reach(draft).c_str(), reach(path).c_str()) == 0;
}

void replace(const fs::path& path, const auto& contents, int mode, bool sync) {
  make_folder_of(path);
  const fs::path draft = draft_of(path);
  Descriptor file(open_file(draft.c_str(), O_WRONLY | O_CREAT | O_EXCL, mode));
  if (!file) fail("write", path, errno);
  share_if_opened(file.get(), path, mode);
  // NFS may report a failed write only at the close.
  const bool done = write_all(file.get(), contents(file.get())) &&
                    (!sync || ::fsync(file.get()) == 0) && ::close(file.release()) == 0 &&
                    rename_draft(draft, path);
  const int error = errno;
  if (!done) {
    ::unlink(reach(draft).c_str());
    fail("write", path, error);
  }
  if (sync && !sync_name_of(path)) fail("write", path, errno);
}

// Closing any descriptor of a file drops the process's lock on it, so these must not be opened.
std::mutex held_mutex;
std::map<int, fs::path> held_by_descriptor;

// The caller has held_mutex.
std::optional<int> descriptor_holding(const fs::path& path) {
  for (const auto& [descriptor, held] : held_by_descriptor) {
    if (held == path) return descriptor;
  }
  return std::nullopt;
}

struct flock whole_file() {
  return {.l_type = F_WRLCK, .l_whence = SEEK_SET};
}

// The caller has held_mutex. False if `use` says so, or the file cannot be opened.
bool use_lock_file(const fs::path& path, int flags, const auto& use) {
  if (const std::optional<int> held = descriptor_holding(path)) return use(*held);
  const Descriptor file(open_file(path.c_str(), flags));
  return file && use(file.get());
}

// False if another process has it.
bool set_lock(int descriptor, const fs::path& path) {
  struct flock range = whole_file();
  if (TEMP_FAILURE_RETRY(::fcntl(descriptor, F_SETLK, &range)) == 0) return true;
  if (errno != EACCES && errno != EAGAIN) fail("lock", path, errno);
  return false;
}

}  // namespace

bool may_pass(int error) {
  switch (error) {
    case EACCES:
    case EEXIST:
    case EINVAL:
    case EISDIR:
    case ELOOP:
    case EPERM:
    case EROFS:
    case ESRCH:  // from /proc, of a process that has ended
      return false;
    default:
      return !shows_absence(error);
  }
}

bool shows_absence(int error) {
  return error == ENOENT || error == ENOTDIR || error == ENAMETOOLONG;
}

// A lack of descriptors has been waited out already.
bool look(const std::function<bool()>& once) {
  for (const int pause_ms : {0, 10, 60}) {
    if (once()) return true;
    if (!may_pass(errno) || lacks_descriptors(errno)) return false;
    std::this_thread::sleep_for(std::chrono::milliseconds(pause_ms));
  }
  return once();
}

FileError::FileError(std::string_view action, const fs::path& path, int code)
    : FileError(
          fmt::format("cannot {} {}: {}.\n  Check its disk and its permissions, and try again.",
                      action, path.string(), std::strerror(code)),
          code) {}

// A mode alone is no consent: `mkdir` gives that very one in a lab's folder, under a umask of 027.
// Nor is it consent to another `group`, which the target of a link may have.
static bool is_within_an_opened_folder(fs::path folder, gid_t group) {
  for (; folder.has_relative_path(); folder = folder.parent_path()) {
    struct stat own, note;
    if (::stat(reach(folder).c_str(), &own) != 0 || !passes_on_its_group(own.st_mode) ||
        own.st_gid != group)
      return false;
    if ((own.st_mode & 07777) == kOpenToGroup &&
        ::lstat(reach(folder / kNoteOfOpening).c_str(), &note) == 0 && S_ISREG(note.st_mode) &&
        note.st_uid == own.st_uid &&
        try_read_file(folder / kNoteOfOpening).value_or("").starts_with(kOpeningWords)) {
      return true;
    }
  }
  return false;
}

void share_if_opened(int file, const fs::path& path, int mode) {
  struct stat status;
  if (::fstat(file, &status) == 0 && (mode & ~status.st_mode & S_IRGRP) &&
      is_within_an_opened_folder(fs::absolute(folder_of(path)), status.st_gid))
    ::fchmod(file, (status.st_mode & 0777) | S_IRGRP);
}

namespace {

bool make_last_folder(const fs::path& folder, bool syncs) {
  if (look([&] { return ::access(reach(folder).c_str(), F_OK) == 0; })) return true;
  if (may_pass(errno)) return false;
  const fs::path above = folder_of(folder);
  struct stat status;
  if (above == folder || !make_folder(above) || ::stat(reach(above).c_str(), &status) != 0)
    return false;
  const bool shared = passes_on_its_group(status.st_mode) &&
                      is_within_an_opened_folder(fs::absolute(above), status.st_gid);
  if (::mkdir(reach(folder).c_str(), shared ? kOpenToGroup : S_IRWXU) != 0) return errno == EEXIST;
  if (shared) drop_access_lists(folder);  // which a linked folder of another user's may hand down
  return !syncs || sync_name_of(folder);
}

}  // namespace

bool make_folder(const fs::path& folder) { return make_last_folder(folder, true); }

bool make_unsynced_folder(const fs::path& folder) { return make_last_folder(folder, false); }

bool is_there(const fs::path& path) { return status_of(path).has_value(); }

bool is_same_file(const fs::path& one, const fs::path& other) {
  const std::optional<struct stat> first = status_of(one), second = status_of(other);
  return first && second && first->st_dev == second->st_dev && first->st_ino == second->st_ino;
}

bool is_there_now(const fs::path& path) {
  struct statx status {};
  if (look([&] {
        return ::statx(AT_FDCWD, reach(path).c_str(), AT_STATX_FORCE_SYNC, STATX_NLINK, &status) ==
               0;
      })) {
    return status.stx_nlink > 0;
  }
  if (shows_absence(errno)) return false;
  throw FileError("examine", path, errno);
}

std::vector<fs::path> list_folder(const fs::path& folder) {
  std::vector<std::string> names;
  if (!look([&] { return list_once(folder, names); }) && !shows_absence(errno))
    throw FileError("read", folder, errno);
  std::vector<fs::path> paths;
  paths.reserve(names.size());
  for (const std::string& name : names) paths.push_back(folder / name);
  return paths;
}

std::optional<std::string> try_read_file(const fs::path& path) {
  std::string contents;
  if (look([&] { return read_once(path, contents); })) return contents;
  return std::nullopt;
}

std::optional<std::string> read_file(const fs::path& path) {
  std::optional<std::string> contents = try_read_file(path);
  if (!contents && !shows_absence(errno)) throw FileError("read", path, errno);
  return contents;
}

std::map<std::string, std::string> read_folder(const fs::path& folder) {
  return read_each(folder, [](const fs::path& path) { throw FileError("read", path, errno); });
}

std::map<std::string, std::string> read_folder(
    const fs::path& folder, const std::function<bool(const std::string&)>& has_a_copy) {
  std::map<std::string, std::string> damaged;
  auto files = read_each(folder, [&](const fs::path& path) {
    const int error = errno;
    if (path == folder || !means_damage(error) || !has_a_copy(path.filename()))
      throw FileError("read", path, error);
    damaged.try_emplace(path.filename());
  });
  files.merge(damaged);
  return files;
}

std::map<std::string, std::string> try_read_folder(const fs::path& folder) {
  return read_each(folder, [](const fs::path&) {});
}

void replace_file(const fs::path& path, std::string_view contents, int mode) {
  replace(
      path, [=](int) { return contents; }, mode, true);
}

void replace_file(const fs::path& path, const std::function<std::string(int)>& contents, int mode) {
  replace(path, contents, mode, true);
}

WriteGuard::WriteGuard(std::function<void()> check) {
  QUORRA_CHECK(!write_guard);
  write_guard = std::move(check);
}

WriteGuard::~WriteGuard() { write_guard = nullptr; }

void WriteGuard::check() {
  if (write_guard) write_guard();
}

bool WriteGuard::is_draft(const fs::path& path) {
  const std::string name = path.filename();
  return name.starts_with('.') && name.ends_with(kGuardedSuffix);
}

void create_empty_file(const fs::path& path) {
  if (!Descriptor(open_file(path.c_str(), O_WRONLY | O_CREAT | O_NOFOLLOW, 0600)))
    fail("create", path, errno);
}

void remove_file(const fs::path& path) {
  if (::unlink(reach_name(path).c_str()) != 0 && errno != ENOENT)
    throw FileError("remove", path, errno);
}

bool overwrite_file(const fs::path& path, std::string_view contents) {
  WriteGuard::check();
  const Descriptor file(open_file(path.c_str(), O_WRONLY | O_NOFOLLOW));
  struct stat status {};  // with another name, it is also a file of some backup
  return file && ::fstat(file.get(), &status) == 0 && status.st_nlink == 1 &&
         write_all(file.get(), contents) && ::ftruncate(file.get(), std::ssize(contents)) == 0 &&
         ::fdatasync(file.get()) == 0;
}

bool lacks_room(int error) { return error == ENOSPC || error == EDQUOT; }

bool means_damage(int error) { return error == EIO || error == EBADMSG || error == EUCLEAN; }

void replace_hint(const fs::path& path, std::string_view contents) {
  replace(
      path, [=](int) { return contents; }, 0644, false);
}

void sync_file_system(const fs::path& folder) {
  const Descriptor opened(open_file(folder.c_str(), O_RDONLY));
  if (!opened || ::syncfs(opened.get()) != 0) fail("write", folder, errno);
}

FileLock::FileLock(const fs::path& path) : path_(path) {
  make_folder_of(path);
  descriptor_ = open_file(path.c_str(), O_RDWR | O_CREAT, 0640);
  if (descriptor_ < 0) fail("open", path, errno);
}

FileLock::FileLock(FileLock&& other) noexcept
    : path_(std::move(other.path_)), descriptor_(std::exchange(other.descriptor_, -1)) {}

FileLock& FileLock::operator=(FileLock other) noexcept {
  std::swap(path_, other.path_);
  std::swap(descriptor_, other.descriptor_);
  return *this;
}

FileLock::~FileLock() {
  if (descriptor_ < 0) return;
  const std::lock_guard guard(held_mutex);
  held_by_descriptor.erase(descriptor_);
  ::close(descriptor_);
}

bool FileLock::lock() {
  if (!set_lock(descriptor_, path_)) return false;
  const std::lock_guard guard(held_mutex);
  held_by_descriptor[descriptor_] = path_;
  return true;
}

std::optional<FileLock> FileLock::try_take(const fs::path& path) {
  FileLock lock(path);
  return lock.lock() ? std::optional(std::move(lock)) : std::nullopt;
}

bool FileLock::is_lost(const fs::path& path) {
  const std::lock_guard guard(held_mutex);
  const std::optional<int> descriptor = descriptor_holding(path);
  if (!descriptor) return false;
  struct stat named, held;
  if (::stat(reach(path).c_str(), &named) != 0) return errno == ENOENT;
  char byte;
  const bool usable = look(
      [&] { return ::fstat(*descriptor, &held) == 0 && ::pread(*descriptor, &byte, 1, 0) >= 0; });
  return !usable || named.st_ino != held.st_ino;
}

bool FileLock::retake(const fs::path& path) {
  // The new file takes over the old descriptor, which some FileLock may still own.
  const auto move_to = [&](const fs::path& file) {
    std::optional<int> descriptor;
    {
      const FileLock fresh(file);
      const std::lock_guard guard(held_mutex);
      descriptor = descriptor_holding(path);
      if (!descriptor) return false;
      if (::dup3(fresh.descriptor_, *descriptor, O_CLOEXEC) < 0) fail("lock", path, errno);
    }
    return set_lock(*descriptor, path);
  };
  // It is locked before it gets its name, or it would seem released for a moment.
  const fs::path draft = draft_of(path);
  bool named = false;
  try {
    named = move_to(draft) && ::link(reach(draft).c_str(), reach(path).c_str()) == 0;
  } catch (const FileError&) {
    // No file can be made here, but the old one may still be there.
  }
  ::unlink(reach(draft).c_str());
  return named || move_to(path);
}

bool FileLock::renew(const fs::path& path) {
  const std::lock_guard guard(held_mutex);
  const std::optional<int> descriptor = descriptor_holding(path);
  QUORRA_CHECK(descriptor.has_value());
  return set_lock(*descriptor, path);
}

FileLock::Facts FileLock::examine(const fs::path& path) {
  const std::lock_guard guard(held_mutex);
  char note[256];
  ssize_t size = 0;
  struct stat status;
  const bool seen = look([&] {
    return use_lock_file(path, O_RDONLY, [&](int file) {
      // A network file system would answer the lock's holder from what it wrote itself.
      ::posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
      return ::fstat(file, &status) == 0 && (size = ::pread(file, note, sizeof note, 0)) >= 0;
    });
  });
  if (seen) return {std::string(note, size), status.st_dev, status.st_ino};
  if (shows_absence(errno)) return {};
  throw FileError("read", path, errno);
}

void FileLock::write_note(const fs::path& path, std::string_view note) {
  const std::lock_guard guard(held_mutex);
  use_lock_file(path, O_WRONLY | O_NOFOLLOW,
                [&](int file) { return ::pwrite(file, note.data(), note.size(), 0) >= 0; });
}

std::optional<int> FileLock::holder(const fs::path& path) {
  const std::lock_guard guard(held_mutex);
  if (descriptor_holding(path)) return ::getpid();
  struct flock range;
  const bool answered = look([&] {
    const Descriptor file(open_file(path.c_str(), O_RDONLY));
    range = whole_file();
    return file && ::fcntl(file.get(), F_GETLK, &range) == 0;
  });
  if (!answered) return shows_absence(errno) ? std::nullopt : std::optional(0);
  return range.l_type == F_UNLCK ? std::nullopt : std::optional(std::max(range.l_pid, 0));
}

}  // namespace quorra::inline platform
