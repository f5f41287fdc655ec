#include "launcher/files/tree_shape.h"

#include <fcntl.h>
#include <linux/limits.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/vfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <future>
#include <ranges>

#include "launcher/files/large_inputs.h"
#include "launcher/files/safe_moves.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"

namespace quorra::launcher {
namespace {

namespace fs = std::filesystem;
using Type = Piece::Type;

constexpr size_t kCopiesOfAThread = 64;
constexpr size_t kMostCopyingThreads = 8;
// Some file systems keep only whole seconds, so a second change may leave a folder's times alone.
constexpr int64_t kSecondsToSettle = 2;
constexpr uint64_t kUnsettled = 2;                          // as a stamp. Every true one is odd
constexpr auto kTimeUnattended = std::chrono::seconds(10);  // then a spare is looked through again
constexpr long kLustre = 0x0bd00bd0, kGpfs = 0x47504653;

// From the file server. Its mode is zero if nothing is there.
struct statx status_of(const fs::path& path) {
  struct statx status {};
  const bool found = look([&] {
    return ::statx(AT_FDCWD, reach(path).c_str(), AT_STATX_FORCE_SYNC | AT_SYMLINK_NOFOLLOW,
                   STATX_BASIC_STATS, &status) == 0;
  });
  if (!found && !shows_absence(errno)) throw FileError("examine", path, errno);
  return status;
}

uint64_t mixed(const std::vector<uint64_t>& numbers) { return checksum(encode(numbers)) | 1; }

// No program can put a ctime back.
uint64_t times_of(const struct statx& status) {
  return mixed({uint64_t(status.stx_mtime.tv_sec), status.stx_mtime.tv_nsec,
                uint64_t(status.stx_ctime.tv_sec), status.stx_ctime.tv_nsec});
}

// A link cannot be written, and its ctime changes with the number of its names.
uint64_t self_of(const struct statx& status) {
  const uint64_t own = mixed({status.stx_ino, status.stx_mode, status.stx_uid, status.stx_gid});
  if (S_ISDIR(status.stx_mode)) return own;
  if (S_ISLNK(status.stx_mode))
    return mixed(
        {own, status.stx_size, uint64_t(status.stx_mtime.tv_sec), status.stx_mtime.tv_nsec});
  return mixed({own, status.stx_size, status.stx_nlink, times_of(status)});
}

uint64_t marks_of(const fs::path& folder) {
  const fs::path path = reach(folder);
  const ssize_t size = ::llistxattr(path.c_str(), nullptr, 0);
  if (size <= 0) return 0;
  std::string names(size, '\0'), value(XATTR_SIZE_MAX, '\0');
  names.resize(std::max<ssize_t>(0, ::llistxattr(path.c_str(), names.data(), names.size())));
  uint64_t digest = checksum(bytes_of(names));
  for (size_t at = 0; at < names.size(); at = names.find('\0', at) + 1) {
    const ssize_t length = ::lgetxattr(path.c_str(), &names[at], value.data(), value.size());
    digest = checksum(bytes_of(value.substr(0, std::max<ssize_t>(0, length))), digest);
  }
  return digest;
}

long kind_of_disk(const fs::path& path) {
  struct statfs disk {};
  return ::statfs(reach(path).c_str(), &disk) == 0 ? disk.f_type : 0;
}

std::string folder_around(const std::string& spot) {
  return spot.substr(0, std::max<size_t>(1, spot.rfind('/')));
}

// Or the shape's size.
size_t index_in(const Shape& shape, const std::string& spot) {
  const auto found = std::ranges::lower_bound(shape, spot, {}, &Piece::spot);
  return (found != shape.end() && found->spot == spot ? found : shape.end()) - shape.begin();
}

}  // namespace

void ShapedTree::move_to(const fs::path& top) {
  fs::rename(reach(top_), reach(top));
  top_ = top;
}

bool ShapedTree::is_apart(const Piece& alias) const {
  return stamps_[index_in(*shape_, alias.spot)].self != stamps_[index_in(*shape_, alias.text)].self;
}

// It lists only the folders that have changed, since to list one may undo its watch.
ShapedTree::Survey ShapedTree::survey() const {
  const Shape& shape = *shape_;
  Survey found = {std::vector<bool>(shape.size()), std::vector<bool>(shape.size())};
  for (size_t next = 0; next < shape.size(); ++next) {
    const Piece& piece = shape[next];
    const std::string folder = folder_around(piece.spot);
    if (next > 0 && !found.is_intact[index_in(shape, folder)]) continue;
    const bool is_known =
        piece.type == Type::kLink || (piece.type == Type::kAlias && !is_apart(piece));
    if (is_known && stamps_[next].self != 0 && !found.changed_folders.contains(folder)) {
      found.is_intact[next] = true;
      continue;
    }
    const struct statx status = status_of(at(piece.spot));
    const bool is_stirred =
        piece.type == Type::kFolder && times_of(status) != stamps_[next].contents;
    found.is_intact[next] = !piece.is_own && self_of(status) == stamps_[next].self &&
                            (!is_stirred || marks_of(at(piece.spot)) == stamps_[next].marks);
    found.was_used[next] = status.stx_atime.tv_sec != 0;
    if (!found.is_intact[next]) {
      if (status.stx_mode != 0) found.strays.push_back(piece.spot);
    } else if (is_stirred) {
      found.changed_folders.insert(piece.spot);
      found.was_used[next] = true;
      for (const fs::path& entry : list_folder(at(piece.spot))) {
        const std::string spot = piece.spot / entry.filename();
        if (index_in(shape, spot) == shape.size()) found.strays.push_back(spot);
      }
    }
  }
  return found;
}

std::vector<std::string> ShapedTree::strays() { return looked_.emplace(survey()).strays; }

// No job has been in a spare since it was mended, and a walk from outside begins at its top.
ShapedTree::Survey ShapedTree::recall_or_survey() {
  if (looked_) return *std::exchange(looked_, std::nullopt);
  if (std::chrono::steady_clock::now() - std::exchange(spare_since_, {}) > kTimeUnattended ||
      status_of(top_).stx_atime.tv_sec != 0)
    return survey();
  Survey known = {.was_used = std::vector<bool>(stamps_.size())};
  for (const Stamp& stamp : stamps_) known.is_intact.push_back(stamp.self != 0);
  return known;
}

// Returns its Stamp::self.
uint64_t ShapedTree::make(const Piece& piece) const {
  const fs::path path = at(piece.spot);
  if (piece.type == Type::kFolder) {
    if (::mkdir(reach(path).c_str(), piece.mode) != 0) throw FileError("create", path, errno);
  } else if (piece.type == Type::kAlias) {
    if (::link(reach(at(piece.text)).c_str(), reach(path).c_str()) != 0)
      return make({piece.spot, Type::kDeadEnd, (*shape_)[index_in(*shape_, piece.text)].text});
  } else if (piece.type == Type::kCopy) {
    try {
      copy_input(piece.text, path, piece.is_private);
    } catch (const fs::filesystem_error&) {
      if (study::FileState::of(piece.text)) throw;  // or else the user has just removed it
    }
    if (study::FileState::of(piece.text) != piece.state) return 0;
  } else {
    const bool is_dead_end = piece.type == Type::kDeadEnd;
    fs::create_symlink(is_dead_end ? door_ / piece.text : fs::path(piece.text), reach(path));
    if (is_dead_end) study::DeadEnd{path}.watch("");
  }
  return self_of(status_of(path));
}

void ShapedTree::make_copies(const std::vector<size_t>& copies) {
  const size_t threads = std::min(1 + copies.size() / kCopiesOfAThread, kMostCopyingThreads);
  const auto copy_share = [&](size_t thread) {
    for (size_t next = thread * copies.size() / threads;
         next < (thread + 1) * copies.size() / threads; ++next)
      stamps_[copies[next]].self = make((*shape_)[copies[next]]);
  };
  std::vector<std::future<void>> others;
  for (size_t thread = 1; thread < threads; ++thread)
    others.push_back(std::async(std::launch::async, copy_share, thread));
  copy_share(0);
  for (std::future<void>& other : others) other.get();
}

// The names of one file are made again together, so that none keeps an earlier run's.
void ShapedTree::add_other_names(std::vector<size_t>& copies, std::set<std::string>& changed) {
  std::set<uint64_t> inodes;
  for (const size_t copy : copies) inodes.insert((*shape_)[copy].inode);
  inodes.erase(0);
  for (size_t next = 0; next < shape_->size() && !inodes.empty(); ++next) {
    const Piece& piece = (*shape_)[next];
    if (stamps_[next].self == 0 || !inodes.contains(piece.inode)) continue;
    remove_file(at(piece.spot));
    changed.insert(folder_around(piece.spot));
    copies.push_back(next);
  }
}

// They stay apart on a file system that refuses the link.
void ShapedTree::join_names(const std::vector<size_t>& copies) {
  std::map<uint64_t, std::vector<size_t>> files;
  for (const size_t copy : copies) {
    if ((*shape_)[copy].inode != 0 && stamps_[copy].self != 0)
      files[(*shape_)[copy].inode].push_back(copy);
  }
  for (const auto& [inode, names] : files) {
    const fs::path first = reach(at((*shape_)[names.front()].spot));
    for (const size_t name : names | std::views::drop(1)) {
      const fs::path path = reach(at((*shape_)[name].spot)), draft = new_draft_beside(path);
      if (::link(first.c_str(), draft.c_str()) == 0) fs::rename(draft, path);
    }
    for (const size_t name : names)
      stamps_[name].self = self_of(status_of(at((*shape_)[name].spot)));
  }
}

// A client of NFS believes the names that it remembers in a folder until it sees that folder's
// times change. It must look up the top's new name, and from there it finds a change at every
// level. A local disk may be exported by NFS too.
void ShapedTree::show_changes(const std::set<std::string>& folders) {
  const long disk = kind_of_disk(top_);
  if (disk == kLustre || disk == kGpfs || disk == CEPH_SUPER_MAGIC || disk == FUSE_SUPER_MAGIC)
    return;
  for (std::string spot : folders) {
    while ((spot = folder_around(spot)) != "/" && shown_.insert(spot).second) {
      const struct statx status = status_of(at(spot));
      const std::array<timespec, 2> times = {
          {{status.stx_atime.tv_sec, status.stx_atime.tv_nsec}, {.tv_nsec = UTIME_OMIT}}};
      if (::utimensat(AT_FDCWD, reach(at(spot)).c_str(), times.data(), 0) != 0)
        throw FileError("mark", at(spot), errno);
    }
  }
}

void ShapedTree::complete(Shape shape, const std::map<std::string, bool>& left) {
  shape_ = std::make_shared<Shape>(std::move(shape));
  stamps_.assign(shape_->size(), {});
  std::vector<size_t> copies;
  std::set<std::string> changed;
  for (size_t next = 0; next < shape_->size(); ++next) {
    Piece piece = (*shape_)[next];
    if (left.contains(piece.spot)) continue;
    if (piece.type == Type::kAlias && left.contains(piece.text))
      piece = {piece.spot, Type::kDeadEnd, (*shape_)[index_in(*shape_, piece.text)].text};
    stamps_[next].self = make(piece);
    changed.insert(folder_around(piece.spot));
    if (piece.type == Type::kCopy) copies.push_back(next);
  }
  join_names(copies);
  show_changes(changed);
  for (const Piece& piece : *shape_) {
    if (piece.is_watched && (!left.contains(piece.spot) || left.at(piece.spot)))
      study::DeadEnd{at(piece.spot)}.watch("");
  }
}

void ShapedTree::give(std::shared_ptr<const Shape> shape, bool is_for_a_job) {
  Survey found = recall_or_survey();
  for (const std::string& spot : found.strays) {
    // Each attempt's launcher writes over this one.
    if (spot != fs::path("/") / kLikenesses) fs::remove_all(reach(at(spot)));
  }
  std::set<std::string> changed = std::move(found.changed_folders);
  std::vector<Stamp> stamps(shape->size());
  std::vector<bool> is_unwatched(shape->size(), true);
  for (size_t old = 0; old < shape_->size(); ++old) {
    const Piece& piece = (*shape_)[old];
    if (old > 0 && !found.is_intact[index_in(*shape_, folder_around(piece.spot))]) {
      found.is_intact[old] = false;
      continue;
    }
    const size_t now = index_in(*shape, piece.spot);
    const bool is_spoilt =
        piece.type == Type::kAlias
            ? !found.is_intact[index_in(*shape_, piece.text)] || found.was_used[old]
            : piece.type == Type::kDeadEnd && found.was_used[old];
    if (found.is_intact[old] && !is_spoilt && now < shape->size() && (*shape)[now] == piece) {
      stamps[now] = stamps_[old];
      is_unwatched[now] = found.was_used[old];
      continue;
    }
    if (found.is_intact[old]) fs::remove_all(reach(at(piece.spot)));
    found.is_intact[old] = false;
    changed.insert(folder_around(piece.spot));
  }
  shape_ = std::move(shape);
  stamps_ = std::move(stamps);
  std::erase_if(changed, [&](const std::string& spot) {
    const size_t folder = index_in(*shape_, spot);
    return folder == shape_->size() || stamps_[folder].self == 0;
  });
  // On tmpfs, a write through mmap changes no time.
  const bool shows_writes = kind_of_disk(top_.parent_path()) != TMPFS_MAGIC;
  std::vector<size_t> copies;
  for (size_t next = 0; next < shape_->size(); ++next) {
    const Piece& piece = (*shape_)[next];
    const size_t folder = index_in(*shape_, folder_around(piece.spot));
    const bool is_fleeting = piece.is_own || (piece.type == Type::kCopy && !shows_writes);
    if (stamps_[next].self != 0 ||
        (!is_for_a_job && (is_fleeting || (next > 0 && stamps_[folder].self == 0))))
      continue;
    if (next > 0 && stamps_[folder].contents != 0) changed.insert(folder_around(piece.spot));
    if (piece.type == Type::kCopy) {
      copies.push_back(next);
    } else {
      stamps_[next].self = make(piece);
      if (piece.type == Type::kFolder) stamps_[next].marks = marks_of(at(piece.spot));
    }
  }
  add_other_names(copies, changed);
  make_copies(copies);
  join_names(copies);
  for (const size_t copy : copies) {
    stamps_[copy].self *= shows_writes;
    if (!is_for_a_job && stamps_[copy].self == 0) remove_file(at((*shape_)[copy].spot));
  }
  show_changes(changed);
  for (size_t next = 0; next < shape_->size(); ++next) {
    const Piece& piece = (*shape_)[next];
    if (piece.is_watched && is_unwatched[next] && stamps_[next].self != 0) {
      study::DeadEnd{at(piece.spot)}.watch("");
      changed.insert(piece.spot);
    }
  }
  const int64_t now = status_of(top_).stx_ctime.tv_sec;  // by the file system's clock, or earlier
  for (size_t next = 0; next < shape_->size(); ++next) {
    const Piece& piece = (*shape_)[next];
    if (piece.type != Type::kFolder || stamps_[next].self == 0 ||
        (stamps_[next].contents != 0 && !changed.contains(piece.spot) &&
         !shown_.contains(piece.spot)))
      continue;
    const struct statx status = status_of(at(piece.spot));
    const bool has_settled = status.stx_mtime.tv_sec + kSecondsToSettle <= now;
    stamps_[next].contents = has_settled ? times_of(status) : kUnsettled;
  }
  if (is_for_a_job) shown_.clear();
  if (!is_for_a_job) spare_since_ = std::chrono::steady_clock::now();
}

}  // namespace quorra::launcher
