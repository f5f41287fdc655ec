// Small whole files that many processes share. "I could not look" is never "it is not there": a
// look that fails is repeated a few times, within a tenth of a second, and then throws FileError.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "platform/base/errors.h"

namespace quorra::inline platform {

// Whether this errno tells of a fault of the moment, and not of the path or its permissions.
bool may_pass(int error);

// Whether this errno says that the path leads nowhere.
bool shows_absence(int error);

// Calls `once`, which returns false and sets errno if it fails, until it succeeds or the fault is
// taken to last. On NFS, a file that another host is replacing can be stale for a moment.
bool look(const std::function<bool()>& once);

// A file could not be examined, read or written. It may well be there.
class FileError : public UserError {
 public:
  FileError(const std::string& message, int code) : UserError(message), code_(code) {}
  // For a failure to `action` the path, such as "read".
  FileError(std::string_view action, const std::filesystem::path& path, int code);
  int code() const { return code_; }

 private:
  int code_;
};

// The mode of a folder that has been opened to its group, which new entries inherit.
constexpr unsigned kOpenToGroup = 02750;
// Within such a folder, the target of a link may also let its group write, and others read.
constexpr bool passes_on_its_group(unsigned mode) { return (mode & kOpenToGroup) == kOpenToGroup; }
// The file in which its owner says so, and how that begins.
constexpr char kNoteOfOpening[] = "group";
constexpr std::string_view kOpeningWords = "This study is open to the group ";

// Lets the group read a new `file` in such a folder, if its `mode` does. This process may have got
// its umask before the folder was opened.
void share_if_opened(int file, const std::filesystem::path& path, int mode);
// Creates the folder and those above it, if need be. They are private, unless they lie in one that
// has been opened to a group. False if that fails; errno says why.
bool make_folder(const std::filesystem::path& folder);
// Likewise, but the folder itself may not outlast a loss of power.
bool make_unsynced_folder(const std::filesystem::path& folder);

// These follow links. Two paths are not the same file if either leads nowhere.
bool is_there(const std::filesystem::path& path);
bool is_same_file(const std::filesystem::path& one, const std::filesystem::path& other);

// The same as is_there(), but it asks the file server, and not this machine's cache.
bool is_there_now(const std::filesystem::path& path);

// Empty if there is no such folder.
std::vector<std::filesystem::path> list_folder(const std::filesystem::path& folder);

// Nothing only if there is no such file.
std::optional<std::string> read_file(const std::filesystem::path& path);

// The contents of each file in `folder`, by name, less those that replace_file() is still writing.
// Empty if there is no such folder.
std::map<std::string, std::string> read_folder(const std::filesystem::path& folder);

// As read_folder(), but a file with a bad sector reads as empty if `has_a_copy` says so of its
// name.
std::map<std::string, std::string> read_folder(
    const std::filesystem::path& folder, const std::function<bool(const std::string&)>& has_a_copy);

// These never throw, and leave out whatever cannot be read. They are for hints, and for callers
// that report errno themselves. Nothing may be concluded from what they do not return.
std::optional<std::string> try_read_file(const std::filesystem::path& path);
std::map<std::string, std::string> try_read_folder(const std::filesystem::path& folder);

// Readers see the old contents or the new, even after a power cut. Makes the folder if need be.
void replace_file(const std::filesystem::path& path, std::string_view contents, int mode = 0644);

// The same, for contents that describe the file that they go into.
void replace_file(const std::filesystem::path& path,
                  const std::function<std::string(int descriptor)>& contents, int mode = 0644);

// The same, but without waiting for the disk: a power cut may leave the file empty.
void replace_hint(const std::filesystem::path& path, std::string_view contents);

// While it lasts, this thread's replace_file() and replace_hint() call `check` between writing a
// draft and renaming it. So another process can stop them for certain: it makes `check` throw, and
// then removes the drafts.
class WriteGuard {
 public:
  explicit WriteGuard(std::function<void()> check);
  WriteGuard(const WriteGuard&) = delete;
  ~WriteGuard();

  // For a change that is made in some other way. It does nothing if this thread has no guard.
  static void check();
  // Whether it is a draft that was made under any process's guard.
  static bool is_draft(const std::filesystem::path& path);
};

// Neither is synced, and neither minds if there is nothing to do.
void create_empty_file(const std::filesystem::path& path);
void remove_file(const std::filesystem::path& path);

// Writes over a file that is there, and syncs it. Within one block that needs no room on most file
// systems, but a reader may see a mixture. False if it fails.
bool overwrite_file(const std::filesystem::path& path, std::string_view contents);

// What an errno says: that the disk is full or the quota spent; and that a sector is bad, or fails
// the file system's own checksum.
bool lacks_room(int error);
bool means_damage(int error);

// Returns once all that any program has written on this folder's file system is on its disk.
void sync_file_system(const std::filesystem::path& folder);

// A lock that lasts until it is destroyed or its process ends, however that happens. Its children
// do not inherit it. A process must not take a lock that it holds. Network file systems may drop
// it, or not show it to other machines, so a free lock does not prove that nobody is at work.
class FileLock {
 public:
  // Nothing if another process holds it. Throws UserError.
  static std::optional<FileLock> try_take(const std::filesystem::path& path);
  // The holder's process id; nothing if there is none. It is 0 if the process cannot be seen from
  // here, or the lock could not be examined.
  static std::optional<int> holder(const std::filesystem::path& path);

  // A lock's file may hold a short note. Only these may open it, since a process loses its lock
  // when it closes any descriptor of the file.
  struct Facts {
    std::string note;
    uint64_t device = 0;
    uint64_t inode = 0;
  };
  // All empty if there is no such file.
  static Facts examine(const std::filesystem::path& path);
  // Over the start of the file, as far as the disk allows.
  static void write_note(const std::filesystem::path& path, std::string_view note);

  // These are for a lock that this process took. It is lost if its file has been deleted or
  // replaced, or can no longer be used, as after an eviction.
  static bool is_lost(const std::filesystem::path& path);
  // Takes a lost lock again. False if another process has it now.
  static bool retake(const std::filesystem::path& path);
  // The same, for a lock that the file system may have dropped without a word.
  static bool renew(const std::filesystem::path& path);

  FileLock(FileLock&& other) noexcept;
  FileLock& operator=(FileLock other) noexcept;
  ~FileLock();

  // Leaves the lock to the kernel, so that whoever finds it free knows that the process has gone.
  void hold_until_exit() && { descriptor_ = -1; }

 private:
  explicit FileLock(const std::filesystem::path& path);
  bool lock();

  std::filesystem::path path_;
  int descriptor_;
};

}  // namespace quorra::inline platform
