#include "study/directory/origin.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/magic.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <iomanip>
#include <sstream>
#include <thread>

#include "platform/base/errors.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "study/directory/spare.h"
#include "study/directory/trust.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

// On NFS, a file that another host is replacing can be stale for a moment.
constexpr int kTries = 5;
constexpr auto kPauseBetweenTries = std::chrono::milliseconds(100);
constexpr int kLooksForAHeartbeat = 30;

// A birth time or a file system's id is 0 if this host is not told it.
struct Place {
  uint64_t inode = 0;
  uint64_t birth_ns = 0;
  uint64_t folder_inode = 0;  // since hard links share all the rest
  uint64_t file_system = 0;
  fs::path path;
};

[[noreturn]] void fail(const fs::path& study_path, int error) {
  throw UserError(fmt::format("cannot read {}: {}.\n  The study cannot be used without it.",
                              (study_path / Entry::kOrigin).string(), error_text(error)));
}

uint64_t birth_of(const struct statx& about) {
  const statx_timestamp birth = about.stx_btime;
  return about.stx_mask & STATX_BTIME ? birth.tv_sec * 1'000'000'000ull + birth.tv_nsec : 0;
}

// Nothing if that fails; errno says why.
std::optional<Place> observe(int file, const fs::path& study_path) {
  struct statx about_file {};
  struct stat about_folder {};
  struct statvfs about_disk {};
  // A network file system may have cached the attributes of a file that has since been replaced.
  if (::statx(file, "", AT_EMPTY_PATH | AT_STATX_FORCE_SYNC, STATX_INO | STATX_BTIME,
              &about_file) != 0 ||
      ::stat(reach(study_path).c_str(), &about_folder) != 0 || ::fstatvfs(file, &about_disk) != 0) {
    return std::nullopt;
  }
  return Place{about_file.stx_ino, birth_of(about_file), about_folder.st_ino, about_disk.f_fsid,
               fs::weakly_canonical(fs::absolute(study_path))};
}

// What a file says of itself, and what is so.
using Record = std::optional<std::pair<Place, Place>>;

// Nothing if it is missing or damaged.
Record read_record(const fs::path& study_path, bool spare) {
  const fs::path path = spare ? spare_of(study_path, Entry::kOrigin) : study_path / Entry::kOrigin;
  for (int tries = 1;; ++tries) {
    const Descriptor file(open_file(path.c_str(), O_RDONLY));
    char text[2 * PATH_MAX];
    const std::optional<Place> observed = file ? observe(file.get(), study_path) : std::nullopt;
    const ssize_t size = observed ? TEMP_FAILURE_RETRY(::read(file.get(), text, sizeof text)) : -1;
    if (size < 0 && errno == ESTALE && tries < kTries) {
      std::this_thread::sleep_for(kPauseBetweenTries);
      continue;
    }
    if (size < 0 && (errno == ENOENT || spare)) return std::nullopt;
    if (size < 0) fail(study_path, errno);
    const std::string contents(text, size);
    Place recorded;
    std::istringstream words(spare ? unsealed(name_of(Entry::kOrigin), contents).value_or("")
                                   : contents);
    words >> recorded.inode >> recorded.birth_ns >> recorded.folder_inode >> recorded.file_system >>
        recorded.path;
    if (!words) return std::nullopt;
    return std::pair(recorded, *observed);
  }
}

bool agree_if_known(uint64_t a, uint64_t b) { return a == b || a == 0 || b == 0; }

// An overlay file system, as in a container, may give a folder a new number whenever it is not in
// use. A folder of hard links is then told by being younger than the file.
bool may_be_renumbered(const fs::path& folder, uint64_t birth_of_file) {
  struct statfs about_disk {};
  struct statx about {};
  return ::statfs(reach(folder).c_str(), &about_disk) == 0 &&
         about_disk.f_type == OVERLAYFS_SUPER_MAGIC &&
         ::statx(AT_FDCWD, reach(folder).c_str(), 0, STATX_BTIME, &about) == 0 &&
         birth_of(about) != 0 && birth_of(about) <= birth_of_file;
}

constexpr char kOwnerSuffix[] = ".timeline";

// One that is closed to this user is somebody else's study. One that cannot be read may be a twin.
// A stranger can take the path that a study has left, so theirs is not read.
bool are_twins(const fs::path& first_path, const fs::path& ours) try {
  const Trust trust(ours);
  const std::optional<std::string> secret = read_with_spare(ours, Entry::kSecret);
  const FolderOnTrial own(ours / "."), first(first_path);
  if (!own || !first || !trust.trusts_owner_of(first) || first.is_same_as(own)) return false;
  return secret && secret == read_with_spare(first_path, Entry::kSecret);
} catch (const FileError& error) {
  return may_pass(error.code());
}

Origin judge(const Record& record, const fs::path& study_path) {
  if (!record) return Origin::kUnknown;
  const auto& [then, now] = *record;
  if (then.inode != now.inode ||
      (then.folder_inode != now.folder_inode && !may_be_renumbered(study_path, now.birth_ns)) ||
      !agree_if_known(then.birth_ns, now.birth_ns)) {
    return Origin::kMaybeCopy;
  }
  if (then.path == now.path) return Origin::kInPlace;
  // A snapshot keeps all of those, but is mounted elsewhere. The file system's id is not compared
  // otherwise, because some change theirs at each boot.
  const bool same =
      agree_if_known(then.file_system, now.file_system) && !are_twins(then.path, now.path);
  return same ? Origin::kMoved : Origin::kMaybeCopy;
}

Origin judge_by_both_files(const fs::path& study_path) {
  const Origin by_spare = judge(read_record(study_path, true), study_path);
  if (by_spare == Origin::kInPlace || by_spare == Origin::kMoved) return by_spare;
  const Origin by_entry = judge(read_record(study_path, false), study_path);
  // The spare may have been put back from a backup.
  if (by_spare == Origin::kMaybeCopy && by_entry != Origin::kInPlace) return by_spare;
  const bool is_damaged = by_entry == Origin::kUnknown && is_there(study_path / Entry::kOrigin);
  return is_damaged ? Origin::kMaybeCopy : by_entry;
}

}  // namespace

Folder Folder::at(const fs::path& path) {
  std::error_code error;
  Folder folder{fs::weakly_canonical(path, error)};
  if (error && may_pass(error.value())) throw FileError("examine", path, error.value());
  struct statx about {};
  if (::statx(AT_FDCWD, reach(path).c_str(), 0, STATX_INO | STATX_BTIME, &about) != 0 &&
      may_pass(errno))
    throw FileError("examine", path, errno);
  folder.inode = about.stx_ino;
  folder.birth_ns = birth_of(about);
  return folder;
}

bool Folder::has_numbers_of(const Folder& other) const {
  return inode != 0 && inode == other.inode && agree_if_known(birth_ns, other.birth_ns);
}

std::ostream& operator<<(std::ostream& out, const DataOwner& owner) {
  out << owner.timeline;
  for (const Folder& folder : {owner.study, owner.data})
    out << ' ' << folder.path << ' ' << folder.inode << ' ' << folder.birth_ns;
  return out;
}

std::istream& operator>>(std::istream& in, DataOwner& owner) {
  in >> owner.timeline;
  for (Folder* folder : {&owner.study, &owner.data})
    in >> folder->path >> folder->inode >> folder->birth_ns;
  return in;
}

std::optional<DataOwner> owner_of(const fs::path& data) try {
  const auto text = unsealed(kOwnerSuffix, read_file(data.string() + kOwnerSuffix).value_or(""));
  if (!text) return std::nullopt;
  DataOwner owner;
  std::istringstream(*text) >> owner;
  return owner;
} catch (const FileError& error) {
  if (!means_damage(error.code())) throw;
  return std::nullopt;
}

void record_owner(const fs::path& data, const DataOwner& owner) {
  std::ostringstream text;
  text << owner << '\n';
  replace_file(data.string() + kOwnerSuffix, sealed(kOwnerSuffix, text.str()));
}

void record_origin(const fs::path& study_path) {
  const auto describe = [&](int file) {
    const std::optional<Place> origin = observe(file, study_path);
    if (!origin) fail(study_path, errno);
    return fmt::format("{} {} {} {} {}\n", origin->inode, origin->birth_ns, origin->folder_inode,
                       origin->file_system, (std::ostringstream() << origin->path).str());
  };
  replace_file(spare_of(study_path, Entry::kOrigin),
               [&](int file) { return sealed(name_of(Entry::kOrigin), describe(file)); });
  replace_file(study_path / Entry::kOrigin, describe);
}

void erase_origin(const fs::path& study_path) {
  replace_file(spare_of(study_path, Entry::kOrigin), "");  // first, or it could mend the other
  replace_file(study_path / Entry::kOrigin, "");
}

bool mend_origin(const fs::path& study_path) {
  if (judge(read_record(study_path, true), study_path) != Origin::kInPlace) return false;
  if (try_read_file(study_path / Entry::kOrigin) &&
      judge(read_record(study_path, false), study_path) == Origin::kInPlace) {
    return false;
  }
  record_origin(study_path);
  return true;
}

void renew_origin(const fs::path& study_path) try {
  record_origin(study_path);
} catch (const FileError& error) {
  if (!lacks_room(error.code())) throw;
}

Origin examine_origin(const fs::path& study_path) {
  std::error_code missing;
  const char* vouched_for = std::getenv(kOriginalVariable);
  const Origin found = judge_by_both_files(study_path);
  if (!vouched_for || !fs::equivalent(vouched_for, reach(study_path), missing)) return found;
  return found == Origin::kMaybeCopy ? Origin::kVouchedFor : Origin::kMoved;
}

bool has_a_heartbeat(const fs::path& study_path) {
  std::map<fs::path, std::string> notes;
  for (const fs::path& lock : list_folder(study_path / Entry::kLocks)) {
    if (!lock.filename().string().starts_with("supervisor-")) continue;  // commands run in a copy
    std::error_code gone;
    if (fs::hard_link_count(reach(lock), gone) == 1) notes[lock] = FileLock::examine(lock).note;
  }
  std::erase_if(notes, [](const auto& each) { return each.second.empty(); });
  const auto beats = [](auto& each) { return FileLock::examine(each.first).note != each.second; };
  for (int look = 0; look < kLooksForAHeartbeat && !notes.empty(); ++look) {
    std::this_thread::sleep_for(kPauseBetweenTries);
    if (std::ranges::any_of(notes, beats)) return true;
  }
  return false;
}

std::optional<fs::path> original_of(const fs::path& study_path) {
  Record found = read_record(study_path, true);
  if (!found) found = read_record(study_path, false);
  if (!found || !are_twins(found->first.path, study_path)) return std::nullopt;
  return found->first.path;
}

}  // namespace quorra::study
