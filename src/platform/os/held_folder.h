// Whoever can write a folder above ours can put another in its place, between any two system calls.
// So a folder is opened once, checked, and from then on used through that descriptor.
//
// Code goes on naming files by their ordinary paths, which are what it prints and records. A path
// becomes one through the descriptor only on its way to the kernel. All of files.h does that by
// itself, as do open_file(), open_folder() and start_process(). Any other call must be given
// reach(path). Paths are matched as they are spelt. Any thread may use all this.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "platform/os/descriptor.h"

namespace quorra::inline platform {

// As many as the kernel follows in one path.
constexpr size_t kMostLinks = 40;

// The folder is held for as long as any copy of this lives.
using HeldFolder = std::shared_ptr<const Descriptor>;

// A folder that has been opened, and is yet to be checked. While this lives, paths that begin with
// `name` or with real_path() lead into that very folder, but only on the thread that made it.
class FolderOnTrial {
 public:
  // Looks `name` up afresh, even if it is held, and follows links. Throws FileError.
  explicit FolderOnTrial(const std::filesystem::path& name);
  FolderOnTrial(const FolderOnTrial&) = delete;
  ~FolderOnTrial();

  // False if there is no such folder. Nothing more may then be asked.
  explicit operator bool() const { return bool(folder_); }
  // Absolute, and without links.
  const std::filesystem::path& real_path() const { return real_path_; }
  // Whose link `name` was, if it was one, and whose that link's target, and so on.
  const std::vector<uid_t>& link_owners() const { return link_owners_; }
  // Likewise for the other links on the way that anyone could have made: they lie in a folder that
  // all users can write, and are not that folder's owner's.
  const std::vector<uid_t>& stray_link_owners() const { return stray_link_owners_; }
  // Whether it is the very folder that real_path() led to already.
  bool is_held() const;
  bool is_same_as(const FolderOnTrial& other) const;

  // Makes both paths lead here on every thread, in place of any folder that had them before.
  HeldFolder hold() const;

 private:
  friend struct Route;

  std::string name_;
  std::filesystem::path real_path_;
  std::vector<uid_t> link_owners_;
  std::vector<uid_t> stray_link_owners_;
  Descriptor folder_;
  const FolderOnTrial* const outer_;
};

// For a program's main(): no folder is ever let go, so a path that outlives its holder stays safe.
void hold_folders_until_exit();

// The arguments for a call like openat().
struct Route {
  static Route to(const std::filesystem::path& path, bool into_last = true);
  int folder;
  std::string rest;
};

// What to give the kernel, or a library, for `path`. It is good only in this process, and while the
// folder is held. A path that lies in no held folder stays as it is.
std::filesystem::path reach(const std::filesystem::path& path);
// The same, but if `path` is itself a held folder's name, for whatever has that name now.
std::filesystem::path reach_name(const std::filesystem::path& path);

// Like weakly_canonical(), but a held folder keeps the real path by which it is held. The name that
// it has at this moment may be a stranger's at the next.
std::filesystem::path real_path_of(const std::filesystem::path& path, std::error_code& error);

// A library's message, with the ordinary paths in place of those that reach() gave it.
std::string with_ordinary_paths(std::string message);

}  // namespace quorra::inline platform
