#include "platform/os/held_folder.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>

#include <climits>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "platform/base/errors.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"

namespace quorra::inline platform {
namespace {

namespace fs = std::filesystem;

struct Holding {
  std::weak_ptr<const Descriptor> folder;
  std::string real_path;
};

struct Holdings {
  std::mutex mutex;
  std::map<std::string, Holding, std::less<>> by_name;
  std::optional<std::set<HeldFolder>> until_exit;
};

// Never destroyed, since a solver's threads may outlive main().
Holdings& holdings() {
  static Holdings& all = *new Holdings;
  return all;
}

thread_local const FolderOnTrial* innermost_trial = nullptr;

std::string path_through(int descriptor) { return fmt::format("/proc/self/fd/{}", descriptor); }

std::string_view without_last_slashes(std::string_view path) {
  while (path.size() > 1 && path.ends_with('/')) path.remove_suffix(1);
  return path;
}

// Empty if there is none.
std::string_view folder_above(std::string_view path) {
  const size_t slash = path.rfind('/');
  return slash == path.npos ? "" : path.substr(0, slash);
}

bool are_the_same(const Descriptor& one, const Descriptor& other) {
  struct stat first, second;
  return ::fstat(one.get(), &first) == 0 && ::fstat(other.get(), &second) == 0 &&
         first.st_dev == second.st_dev && first.st_ino == second.st_ino;
}

fs::path spelt_out(const Route& route) {
  return route.folder == AT_FDCWD ? route.rest : path_through(route.folder) + "/" + route.rest;
}

// With a last slash or dot, the kernel would follow a link there unseen.
fs::path ending_in_a_name(fs::path path) {
  while (path.has_relative_path() && path.has_parent_path() &&
         (path.filename().empty() || path.filename() == "."))
    path = path.parent_path();
  return path;
}

struct Link {
  uid_t owner;
  std::string target;
};

bool is_in_proc(int folder) {
  struct statfs disk;
  return (folder == AT_FDCWD ? ::statfs(".", &disk) : ::fstatfs(folder, &disk)) == 0 &&
         disk.f_type == PROC_SUPER_MAGIC;
}

// The folder that has this name; or else, in `link`, the link. Neither if that fails; errno says
// why. A link's owner and its target come from one look, or a stranger's could pass for our own.
Descriptor open_entry(int above, const char* name, std::optional<Link>& link) {
  constexpr int kFlags = O_PATH | O_NOFOLLOW;
  Descriptor folder(open_file_at(above, name, kFlags | O_DIRECTORY));
  if (folder || errno != ENOTDIR) return folder;
  const Descriptor entry(open_file_at(above, name, kFlags));
  struct stat status;
  char target[PATH_MAX];
  if (!entry || ::fstat(entry.get(), &status) != 0) return Descriptor();
  const ssize_t size = ::readlinkat(entry.get(), "", target, sizeof target);
  if (size >= 0) link = {status.st_uid, std::string(target, size)};  // or ENOENT, if it is no link
  return Descriptor();
}

// Like open_entry(), but it goes there one name at a time, and so sees the links on the way.
Descriptor walk_to_entry(const Route& route, std::optional<Link>& last,
                         std::vector<uid_t>& stray_link_owners) {
  const fs::path rest = route.rest.ends_with('/') ? route.rest + "." : route.rest;
  std::deque<fs::path> names(rest.begin(), rest.end());
  Descriptor reached;
  for (size_t links = 0; links <= kMostLinks;) {
    const int above = reached ? reached.get() : route.folder;
    const fs::path name = names.front();
    names.pop_front();
    if (names.empty()) return open_entry(above, name.c_str(), last);
    if (name.empty()) continue;
    std::optional<Link> link;
    Descriptor next = open_entry(above, name.c_str(), link);
    if (link && is_in_proc(above)) {  // only the kernel knows where such a link leads
      next = Descriptor(open_file_at(above, name.c_str(), O_PATH | O_DIRECTORY));
    } else if (link) {
      struct stat folder;
      if (::fstatat(above, "", &folder, AT_EMPTY_PATH) != 0) return Descriptor();
      if ((folder.st_mode & S_IWOTH) && link->owner != folder.st_uid)
        stray_link_owners.push_back(link->owner);
      const fs::path target = link->target;
      names.insert(names.begin(), target.begin(), target.end());
      ++links;
      continue;
    }
    if (!next) return next;
    reached = std::move(next);
  }
  errno = ELOOP;
  return Descriptor();
}

// It looks for stray links only if it is given a list for them. Nothing if it fails; errno says
// why.
Descriptor open_last(fs::path name, std::vector<uid_t>& link_owners,
                     std::vector<uid_t>* stray_link_owners) {
  for (link_owners.clear(); link_owners.size() <= kMostLinks;) {
    const Route route = Route::to(name, false);
    std::optional<Link> link;
    Descriptor folder = stray_link_owners ? walk_to_entry(route, link, *stray_link_owners)
                                          : open_entry(route.folder, route.rest.c_str(), link);
    if (!link) return folder;
    link_owners.push_back(link->owner);
    name = name.parent_path() / ending_in_a_name(link->target);
  }
  errno = ELOOP;
  return Descriptor();
}

// Whether no link can have been followed on the way.
bool is_real_path_of(const Descriptor& folder, const fs::path& name) {
  std::error_code error;
  const fs::path real = fs::read_symlink(path_through(folder.get()), error);
  return real == ending_in_a_name(fs::absolute(name, error));
}

}  // namespace

FolderOnTrial::FolderOnTrial(const fs::path& name)
    : name_(without_last_slashes(name.native())), outer_(innermost_trial) {
  const auto open = [&] {
    folder_ = open_last(name_, link_owners_, nullptr);
    if (folder_ && !is_real_path_of(folder_, name_))
      folder_ = open_last(name_, link_owners_, &stray_link_owners_);
    return bool(folder_);
  };
  if (look(open)) {
    std::error_code error;
    real_path_ = fs::read_symlink(path_through(folder_.get()), error);
    if (error) {
      throw FileError(fmt::format("cannot use {}, because /proc/self/fd cannot be read: {}.\n  "
                                  "Mount /proc, as containers usually do.",
                                  name_, error.message()),
                      error.value());
    }
    innermost_trial = this;
  } else if (!shows_absence(errno)) {
    throw FileError("examine", name, errno);
  }
}

FolderOnTrial::~FolderOnTrial() { innermost_trial = outer_; }

bool FolderOnTrial::is_held() const {
  std::unique_lock lock(holdings().mutex);
  const HeldFolder held = holdings().by_name[real_path_].folder.lock();
  lock.unlock();
  return held && are_the_same(*held, folder_);
}

bool FolderOnTrial::is_same_as(const FolderOnTrial& other) const {
  return are_the_same(folder_, other.folder_);
}

HeldFolder FolderOnTrial::hold() const {
  QUORRA_CHECK(bool(folder_));
  const bool is_new = !is_held();
  Holdings& all = holdings();
  const std::lock_guard lock(all.mutex);
  std::erase_if(all.by_name, [](const auto& entry) { return entry.second.folder.expired(); });
  const Holding before = all.by_name[real_path_];
  HeldFolder held = before.real_path == real_path_.native() ? before.folder.lock() : nullptr;
  if (held && is_new) {  // what lay in the old one is not in this one
    std::erase_if(all.by_name, [&](const auto& entry) {
      return entry.first.starts_with(real_path_.native() + "/");
    });
  }
  // The number stays the same, since another thread may be about to use it.
  int number = -1;
  if (!open_patiently([&] {
        number = held ? ::dup3(folder_.get(), held->get(), O_CLOEXEC)
                      : ::fcntl(folder_.get(), F_DUPFD_CLOEXEC, STDERR_FILENO + 1);
        return number >= 0;
      })) {
    throw FileError("open", name_, errno);
  }
  if (!held) held = std::make_shared<const Descriptor>(number);
  all.by_name[name_] = all.by_name[real_path_] = {held, real_path_};
  if (all.until_exit) all.until_exit->insert(held);
  return held;
}

void hold_folders_until_exit() {
  const std::lock_guard lock(holdings().mutex);
  holdings().until_exit.emplace();
}

Route Route::to(const fs::path& path, bool into_last) {
  const std::string_view whole = without_last_slashes(path.native());
  const auto longest = [&](const auto& descriptor_of) -> std::optional<Route> {
    for (auto name = into_last ? whole : folder_above(whole); !name.empty();
         name = folder_above(name)) {
      if (const int folder = descriptor_of(name); folder >= 0) {
        const size_t rest = whole.find_first_not_of('/', name.size());
        return Route{folder, rest == whole.npos ? "." : path.native().substr(rest)};
      }
    }
    return std::nullopt;
  };
  const auto on_trial = [](std::string_view name) {
    for (const FolderOnTrial* trial = innermost_trial; trial; trial = trial->outer_) {
      if (name == trial->name_ || name == trial->real_path_.native()) return trial->folder_.get();
    }
    return -1;
  };
  const auto held = [&all = holdings()](std::string_view name) {
    const std::lock_guard lock(all.mutex);
    const auto entry = all.by_name.find(name);
    const HeldFolder folder = entry == all.by_name.end() ? nullptr : entry->second.folder.lock();
    return folder ? folder->get() : -1;
  };
  if (auto route = longest(on_trial)) return *route;
  return longest(held).value_or(Route{AT_FDCWD, path});
}

fs::path reach(const fs::path& path) { return spelt_out(Route::to(path)); }

fs::path reach_name(const fs::path& path) { return spelt_out(Route::to(path, false)); }

fs::path real_path_of(const fs::path& path, std::error_code& error) {
  const auto held_as = [&all = holdings()](std::string_view name) {
    const std::lock_guard lock(all.mutex);
    const auto entry = all.by_name.find(name);
    return entry == all.by_name.end() || entry->second.folder.expired() ? ""
                                                                        : entry->second.real_path;
  };
  const std::string_view whole = without_last_slashes(path.native());
  for (std::string_view name = whole; !name.empty(); name = folder_above(name)) {
    error.clear();
    if (const std::string real = held_as(name); !real.empty())
      return real + std::string(whole.substr(name.size()));
    if (fs::is_symlink(reach(name), error)) break;
    if (error && may_pass(error.value())) return {};
  }
  return fs::weakly_canonical(reach(path), error);
}

std::string with_ordinary_paths(std::string message) {
  const std::lock_guard lock(holdings().mutex);
  for (const auto& [name, holding] : holdings().by_name) {
    const HeldFolder folder = holding.folder.lock();
    if (!folder) continue;
    const std::string through = path_through(folder->get()) + "/";
    for (size_t at = 0; (at = message.find(through, at)) != message.npos; ++at) {
      message.replace(at, through.size() - 1, holding.real_path);
    }
  }
  return message;
}

}  // namespace quorra::inline platform
