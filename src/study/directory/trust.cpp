#include "study/directory/trust.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "platform/base/errors.h"
#include "platform/os/accounts.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "study/directory/spare.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

static_assert(std::string_view(kEntries[static_cast<size_t>(Entry::kGroup)].name) ==
              kNoteOfOpening);

// What the kernel shows for a group that has no id in this container.
constexpr gid_t kUnmappedGroup = 65534;

// Nothing if it is not there, or out of this user's reach, and so cannot be used either.
std::optional<struct stat> status_of(const fs::path& path) {
  struct stat status;
  if (::lstat(reach(path).c_str(), &status) == 0) return status;
  if (may_pass(errno)) throw FileError("examine", path, errno);
  return std::nullopt;
}

// Only this user's own word counts: anyone can make a directory that claims to be open to a group.
bool is_own_word(const fs::path& file) {
  const auto status = status_of(file);
  return status && S_ISREG(status->st_mode) && !(status->st_mode & (S_IWGRP | S_IWOTH)) &&
         status->st_uid == ::geteuid();
}

std::optional<gid_t> group_in(const std::string& text) {
  if (!text.starts_with(kOpeningWords)) return std::nullopt;
  return find_group(text.substr(kOpeningWords.size(), text.find('\n') - kOpeningWords.size()));
}

std::optional<gid_t> opened_to(const fs::path& study_path) try {
  const fs::path path = study_path / ".";
  const FolderOnTrial on_trial(path);  // which is the one that is held, if any is
  if (!on_trial || !is_owner(study_path)) return std::nullopt;
  if (const fs::path spare = spare_of(path, Entry::kGroup); is_own_word(spare)) {
    const auto group =
        group_in(unsealed(name_of(Entry::kGroup), try_read_file(spare).value_or("")).value_or(""));
    // Not once the user has closed the study again.
    const auto folder = status_of(path);
    if (folder && group == folder->st_gid && (folder->st_mode & 07777) == kOpenToGroup)
      return group;
  }
  const fs::path file = path / Entry::kGroup;
  return is_own_word(file) ? group_in(read_file(file).value_or("")) : std::nullopt;
} catch (const FileError& error) {
  if (may_pass(error.code())) throw;
  return std::nullopt;
}

[[noreturn]] void refuse(const fs::path& path, const std::string& fact) {
  throw UserError(fmt::format(
      "{0} {1}.\n  Through it they could run commands as you, or change the study's results, so it "
      "was not used.\n  Use a folder of your own, which may lie inside it; or run `chmod go-w "
      "{0}`; "
      "or, if you trust all of a group that they are in, name that in {2}.",
      path.string(), fact, kGroupVariable));
}

void let_group_read(const fs::path& path, gid_t group) {
  const auto status = status_of(path);
  if (!status || S_ISLNK(status->st_mode)) return;
  drop_access_lists(path);  // or the group's bits would let in everyone that it names
  const mode_t own = status->st_mode & S_IRWXU;
  const mode_t mode = S_ISDIR(status->st_mode) ? kOpenToGroup : own | (own & ~S_IWUSR) >> 3;
  if ((::chown(reach(path).c_str(), -1, group) == 0 && ::chmod(reach(path).c_str(), mode) == 0) ||
      errno == ENOENT) {
    return;
  }
  throw UserError(fmt::format("cannot open {} to the group {}: {}.\n  Name one of your own groups.",
                              with_ordinary_paths(path), group_name(group), error_text()));
}

HeldStudy hold_with_links(const fs::path& path, const FolderOnTrial& folder) {
  HeldStudy held{folder.real_path(), {folder.hold()}};
  const Trust trust(path);
  for (const EntryFacts& facts : kEntries) {
    const auto status = status_of(path / facts.entry);
    if (facts.kind == EntryKind::kResult || !status || !S_ISLNK(status->st_mode)) continue;
    for (const fs::path& spelling : {path, folder.real_path()}) {
      held.folders.push_back(trust.hold(spelling / facts.entry));
    }
  }
  return held;
}

}  // namespace

Trust::Trust(const fs::path& study_path) : study_path_(study_path) {
  const char* name = std::getenv(kGroupVariable);  // which a container may not know
  if (const auto named = name ? find_group(name) : std::nullopt) groups_.push_back(*named);
  opened_ = opened_to(study_path);
  if (opened_) groups_.push_back(*opened_);
}

bool Trust::trusts_user(uid_t user) const {
  return user == 0 || user == ::geteuid() ||
         std::ranges::any_of(groups_, [&](gid_t group) { return is_member(user, group); });
}

bool Trust::trusts_group(gid_t group) const {
  return std::ranges::count(groups_, group) > 0 ||
         (::geteuid() != 0 && is_private_group(group, ::geteuid()));
}

// A copy of an opened study has its modes, but the group of whoever made it, or of its folder. In a
// rootless container, the group to which the study was opened has no id of its own.
bool Trust::shares_with(gid_t group) const {
  return std::ranges::count(groups_, group) > 0 ||
         (opened_ && (group == 0 || trusts_group(group) || group == kUnmappedGroup));
}

std::string Trust::who_else_can_change(const fs::path& path, bool common) const {
  const auto status = status_of(path);
  return status ? who_else_can_change(path, *status, common) : "";
}

std::string Trust::who_else_can_change(const fs::path& path, const struct stat& status,
                                       bool common) const {
  if (!trusts_user(status.st_uid)) return "belongs to another user, " + user_name(status.st_uid);
  if (S_ISLNK(status.st_mode)) {
    std::error_code dangling;
    const fs::path target = fs::canonical(reach(path), dangling);
    if (dangling && may_pass(dangling.value())) throw FileError("examine", path, dangling.value());
    return who_else_can_change(target, common);
  }
  if (common && (status.st_mode & S_ISVTX)) return "";
  const Writers writers = writers_of(path, status);
  if (writers.everyone) return "can be written by all users";
  for (const uid_t user : writers.users) {
    if (!trusts_user(user)) return "can be written by another user, " + user_name(user);
  }
  for (const gid_t group : writers.groups) {
    if (trusts_group(group) || (common && group == 0)) continue;
    return "can be written by the users of the group " + group_name(group);
  }
  return "";
}

bool Trust::check(const fs::path& path) const {
  const fs::path named = path.has_filename() ? path : path.parent_path();  // or a link is followed
  // One look decides both, or a stranger's folder that came and went could pass.
  const std::optional<struct stat> status = status_of(named);
  if (!is_there(path) || !status) return false;
  if (const std::string fact = who_else_can_change(named, *status, false); !fact.empty())
    refuse(named, fact);
  return true;
}

void Trust::check(const fs::path& name, const FolderOnTrial& folder) const {
  const fs::path named = name.has_filename() ? name : name.parent_path();
  const char* subject = "";
  for (const uid_t owner : folder.link_owners()) {
    if (!trusts_user(owner))
      refuse(named, fmt::format("{}belongs to another user, {}", subject, user_name(owner)));
    subject = "leads to a link that ";
  }
  check_way(named, folder);
  if (!check(name)) throw FileError("examine", name, errno);
}

// Other links in the middle of a path pass, since a lab's members make them for each other.
void Trust::check_way(const fs::path& name, const FolderOnTrial& folder) const {
  for (const uid_t owner : folder.stray_link_owners()) {
    if (trusts_user(owner)) continue;
    throw UserError(fmt::format(
        "the way to {0} has a link that belongs to another user, {1}, in a folder that all users "
        "can write.\n  It may lead to another folder of yours than you mean, so it was not used.\n "
        " "
        "`namei -l {0}` shows the link. Name the folder that you mean without it. For the "
        "--data-dir of a study that exists, do so with `quorra down` and `quorra restore "
        "--data-dir`.",
        name.string(), user_name(owner)));
  }
}

void Trust::check_way_to_make(const fs::path& folder) const {
  for (fs::path above = folder.parent_path(); above.has_relative_path();
       above = above.parent_path()) {
    if (const FolderOnTrial found(above / "."); found) return check_way(folder, found);
  }
}

bool Trust::accepts(const FolderOnTrial& folder) const {
  return trusts_owner_of(folder) && who_else_can_change(folder.real_path(), false).empty();
}

bool Trust::trusts_owner_of(const FolderOnTrial& folder) const {
  const auto status = status_of(folder.real_path());
  const auto trusts = [&](uid_t user) { return trusts_user(user); };
  return status && trusts(status->st_uid) && std::ranges::all_of(folder.link_owners(), trusts) &&
         std::ranges::all_of(folder.stray_link_owners(), trusts);
}

HeldFolder Trust::hold(const fs::path& folder) const {
  const FolderOnTrial opened(folder);
  if (!opened) return nullptr;
  check(folder, opened);
  return opened.hold();
}

std::optional<std::string> Trust::read_secret(const fs::path& file) const {
  if (!check_secret(file)) return std::nullopt;
  const Descriptor opened(open_file(file.c_str(), O_PATH));
  struct stat status;
  if (!opened || ::fstat(opened.get(), &status) != 0) throw FileError("read", file, errno);
  if (const std::string fact = who_else_can_change(file, status, false); !fact.empty())
    refuse(file, fact);
  auto contents = try_read_file(fmt::format("/proc/self/fd/{}", opened.get()));
  if (!contents) throw FileError("read", file, errno);
  return contents;
}

bool Trust::check_secret(const fs::path& file) const {
  struct stat status;
  if (!check(file)) return false;
  if (::stat(reach(file).c_str(), &status) != 0) throw FileError("examine", file, errno);
  // With an access list, the group's bits are those of whoever it names.
  const bool shared = shares_with(status.st_gid) && !has_access_list(file);
  if (!(status.st_mode & (shared ? S_IRWXO : S_IRWXO | S_IRWXG))) return true;
  if (opened_ && !(status.st_mode & S_IRWXO) && !has_access_list(file) &&
      file.native().starts_with(study_path_.native())) {
    throw UserError(fmt::format(
        "{} can be read by the group {}, but the study was opened to {}.\n  Whoever reads it can "
        "read and change the study, so it was not used. A copy gets the group of the folder or the "
        "user that made it.\n  Run: chgrp -R {} {}",
        file.string(), group_name(status.st_gid), group_name(*opened_), group_name(*opened_),
        study_path_.string()));
  }
  throw UserError(fmt::format(
      "{0} is open to other users.\n  Whoever reads it can read and change the study, so it was "
      "not used.\n  {1}Run: chmod 600 {0}",
      file.string(),
      status.st_mode & S_IRWXO
          ? ""
          : fmt::format("If the study was opened to a group, and its file `group` is lost or "
                        "damaged, start it once with --group, and with {} set. Otherwise:\n  ",
                        kGroupVariable)));
}

void Trust::check_entry(const fs::path& entry, int levels) const {
  std::error_code error;
  const fs::perms ways_in = fs::status(reach(entry.parent_path()), error).permissions() &
                            (fs::perms::group_exec | fs::perms::others_exec);
  if (ways_in == fs::perms::none && !fs::is_symlink(reach_name(entry), error)) return;
  if (!check(entry) || levels == 0) return;
  for (fs::directory_iterator inner = open_folder(entry, error), end; !error && inner != end;
       inner.increment(error)) {
    check_entry(entry / inner->path().filename(), levels - 1);
  }
  if (error && may_pass(error.value())) throw FileError("read", entry, error.value());
}

HeldFolder Trust::make_data_folder(const fs::path& folder) const {
  const fs::path named = folder.parent_path();
  if (!is_there(folder)) check_way_to_make(folder);
  if (!make_folder(named)) return nullptr;
  check_data_dir(named);
  // Once it has been seen to be ours, nobody else can take its name.
  if (!make_folder(folder)) return nullptr;
  if (HeldFolder held = hold(folder)) {
    drop_default_access_list(folder);
    close_to_strangers(folder);
    return held;
  }
  const auto status = status_of(folder);  // of a link to a disk that is not mounted, perhaps
  if (!status || !trusts_user(status->st_uid))
    refuse(folder, "is being moved about by another user");
  errno = ENOENT;
  return nullptr;
}

void Trust::check_data_dir(const fs::path& path) const {
  if (const std::string fact = who_else_can_change(path, true); !fact.empty()) refuse(path, fact);
}

HeldFolder Trust::hold_data_folder(const fs::path& folder) const {
  check_data_dir(folder.parent_path());
  return hold(folder);
}

void Trust::close_to_strangers(const fs::path& folder) const {
  struct stat status;
  if (::stat(reach(folder).c_str(), &status) != 0 || !S_ISDIR(status.st_mode)) return;
  const bool shared =
      (shares_with(status.st_gid) || trusts_group(status.st_gid)) && !has_access_list(folder);
  const mode_t excess = status.st_mode & (shared ? S_IRWXO : S_IRWXO | S_IRWXG);
  // It may fail on a read-only disk, where the study must still be able to start.
  if (excess) ::chmod(reach(folder).c_str(), status.st_mode & 07777 & ~excess);
}

void Trust::take_linked_folders() const {
  for (const EntryFacts& facts : kEntries) {
    const fs::path entry = study_path_ / facts.entry;
    std::error_code ignored;
    if (facts.kind == EntryKind::kResult || !fs::is_symlink(reach_name(entry), ignored)) continue;
    const auto target = status_of(entry);  // which is a link still, unless it is held
    if (!target || !S_ISDIR(target->st_mode)) continue;
    drop_default_access_list(entry);
    // An opened study lets the group of each new file read it, whichever that is.
    if (!opened_ || facts.entry == Entry::kNodes || !(target->st_mode & S_IRWXG)) continue;
    // In a container, only the study's own folder shows the number that the group has there.
    const auto study = status_of(study_path_ / ".");
    if (study && target->st_gid == study->st_gid && shares_with(target->st_gid) &&
        !has_access_list(entry)) {
      if (!passes_on_its_group(target->st_mode))  // it may fail, as on a read-only disk
        ::chmod(reach(entry).c_str(), (target->st_mode & 07777) | kOpenToGroup);
      continue;
    }
    try {
      let_group_read(entry, *opened_);
    } catch (const UserError&) {  // its disk may not know the group
      close_to_strangers(entry);
    }
  }
}

bool Trust::may_be_planted(const fs::path& entry) const {
  const auto status = status_of(entry);
  return !status || may_be_planted(entry, status->st_uid);
}

bool Trust::may_be_planted(const fs::path& entry, uid_t owner) const {
  if (trusts_user(owner)) return false;
  const auto folder = status_of(entry.parent_path() / ".");
  return !folder || ((folder->st_mode & S_ISVTX) && owner != folder->st_uid);
}

// It goes the way that the kernel does, since a link can be exchanged as well as its target. All
// that comes before the first weak place is safe, so no stranger can lead it past that.
std::string Trust::warning_about_folders_above(const fs::path& path) const {
  const auto warning = [](const fs::path& place, const std::string& fact) {
    return fmt::format(
        "warning: {} {}.\n  They cannot read or change the study, but could move it away while it "
        "runs, and put their own files in its place.\n",
        place.string(), fact);
  };
  const fs::path whole = fs::absolute(path);
  std::deque<fs::path> names(whole.begin(), whole.end());
  fs::path folder;
  for (size_t links = 0; !names.empty() && links <= kMostLinks;) {
    const fs::path name = names.front();
    names.pop_front();
    if (name.empty() || name == ".") continue;
    if (name.is_absolute() || name == "..") {
      folder = name.is_absolute() ? name : folder.parent_path();
      continue;
    }
    if (const std::string fact = who_else_can_change(folder, true); !fact.empty())
      return warning(folder, fact);
    const fs::path entry = folder / name;
    std::error_code error;
    const fs::path target = fs::read_symlink(reach_name(entry), error);
    if (error && may_pass(error.value())) throw FileError("examine", entry, error.value());
    if (error) {
      folder = entry;
      continue;
    }
    if (may_be_planted(entry)) return warning(entry, "is another user's link");
    names.insert(names.begin(), target.begin(), target.end());
    ++links;
  }
  return "";
}

gid_t group_called(const std::string& name) {
  if (const auto group = find_group(name)) return *group;
  throw UserError(fmt::format(
      "this machine has no group called \"{}\".\n  Nothing was changed. `id` lists your groups.",
      name));
}

gid_t group_to_open_to(const fs::path& study_path, const std::string& name) {
  const gid_t group = group_called(name);
  const auto status = status_of(study_path / ".");
  if (::geteuid() == 0 || ::getegid() == group || ::group_member(group) ||
      (status && status->st_gid == group)) {
    return group;
  }
  throw UserError(
      fmt::format("cannot open {} to the group {}, since you are not in it.\n  Nothing was "
                  "changed. Name one of your own groups.",
                  study_path.string(), name));
}

void open_to_group(const fs::path& study_path, gid_t group) {
  const auto status = status_of(study_path / ".");
  if (opened_to(study_path) == group && status && status->st_gid == group) return;
  let_group_read(study_path, group);
  for (fs::recursive_directory_iterator entry(reach(study_path)), end; entry != end; ++entry) {
    if (entry.depth() == 0 && entry->path().filename() == name_of(Entry::kNodes)) {
      entry.disable_recursion_pending();  // etcd wants its directory private
    } else {
      let_group_read(entry->path(), group);
    }
  }
  store_with_spare(study_path, Entry::kGroup,
                   fmt::format("{}{}\n", kOpeningWords, group_name(group)));
  Trust(study_path).take_linked_folders();
  set_umask_for(study_path);
}

bool is_open_to_a_group(const fs::path& study_path) { return opened_to(study_path).has_value(); }

HeldStudy take_directory(const fs::path& path) {
  if (!is_there(path)) Trust(path).check_way_to_make(path);
  const int error = make_folder(path) ? ENOENT : errno;
  const FolderOnTrial folder(path);
  if (!folder) {
    throw UserError(
        fmt::format("cannot create {}: {}.\n  Check that its disk has room, and that you may "
                    "write there.",
                    path.string(), error_text(error)));
  }
  const Trust trust(path);
  trust.check(path, folder);
  check_owner(path);
  drop_default_access_list(path);  // it would override the umask
  if (fs::is_empty(reach(path))) {
    drop_access_lists(path);
    // The setgid bit stays, so that the files count against the quota of the folder's group. The
    // kernel drops it at any chmod by a user who is not in that group.
    constexpr fs::perms kOthers = fs::perms::group_all | fs::perms::others_all;
    if ((fs::status(reach(path)).permissions() & kOthers) != fs::perms::none)
      fs::permissions(reach(path), kOthers, fs::perm_options::remove);
  }
  for (const EntryFacts& facts : kEntries) {
    if (facts.kind != EntryKind::kResult) trust.check_entry(path / facts.entry, 1);
  }
  trust.check_entry(spare_of(path, Entry::kRoster), 1);
  HeldStudy held = hold_with_links(path, folder);
  trust.take_linked_folders();
  for (const Entry entry : {Entry::kLocks, Entry::kNodes}) trust.close_to_strangers(path / entry);
  return held;
}

void check_study_directory(const fs::path& name, const FolderOnTrial& folder) {
  const fs::path& path = folder.real_path();
  const Trust trust(path);
  trust.check(name, folder);
  for (const EntryFacts& facts : kEntries) {
    if (facts.kind != EntryKind::kResult) trust.check_entry(path / facts.entry, 0);
  }
  trust.check_entry(path / Entry::kSpare, 1);
  trust.check_secret(path / Entry::kSecret);
  trust.check_secret(spare_of(path, Entry::kSecret));
}

std::optional<HeldStudy> hold_study_directory(const fs::path& path) {
  const FolderOnTrial folder(path);
  if (!folder) return std::nullopt;
  check_study_directory(path, folder);
  return hold_with_links(path, folder);
}

bool is_owner(const fs::path& study_path) {
  const auto status = status_of(study_path / ".");
  return status && status->st_uid == ::geteuid();
}

void check_owner(const fs::path& study_path) {
  const auto status = status_of(study_path / ".");
  if (!status || status->st_uid == ::geteuid()) return;
  throw UserError(
      fmt::format("{} belongs to {}, and only its owner starts and stops a study's servers.\n  "
                  "Nothing was changed. Ask them to.",
                  study_path.string(), user_name(status->st_uid)));
}

void set_umask_for(const fs::path& study_path) {
  const mode_t mask = ::umask(0077) | S_IWGRP | S_IWOTH;
  ::umask(opened_to(study_path) ? mask & ~(S_IRGRP | S_IXGRP) : mask);
}

}  // namespace quorra::study
