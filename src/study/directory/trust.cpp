#include "study/directory/trust.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <deque>

#include "platform/base/errors.h"
#include "platform/os/accounts.h"
#include "platform/os/descriptor.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"

namespace quorra::study {
namespace {

namespace fs = std::filesystem;

constexpr char kGroupFile[] = "group";
constexpr std::string_view kGroupHeading = "This study is open to the group ";
// Those that Quorra reads or writes through. The user may keep other files beside them.
constexpr const char* kStudyEntries[] = {
    "secret",  "identity", "study.toml",    "design.csv", "authority.pem", "coordinators",
    "witness", "launcher", "runs",          "roster",     "locks",         "logs",
    "nodes",   "origin",   "restored-from", "meshes"};
constexpr int kMostLinks = 40;  // as in the kernel

std::optional<struct stat> status_of(const fs::path& path) {
  struct stat status;
  return ::lstat(path.c_str(), &status) == 0 ? std::optional(status) : std::nullopt;
}

bool is_mine(const fs::path& path) {
  const auto status = status_of(path);
  return status && status->st_uid == ::geteuid();
}

gid_t group_called(const std::string& name) {
  if (const auto group = find_group(name)) return *group;
  throw UserError(
      fmt::format("this machine has no group called \"{}\".\n  Nothing was changed. Check --group "
                  "and {}; `id` lists your groups.",
                  name, kGroupVariable));
}

// Only this user's own word counts: anyone can make a directory that claims to be open to a group.
std::optional<gid_t> opened_to(const fs::path& study_path) {
  const fs::path file = study_path / kGroupFile;
  const auto status = status_of(file);
  if (!status || !S_ISREG(status->st_mode) || (status->st_mode & (S_IWGRP | S_IWOTH)) ||
      status->st_uid != ::geteuid() || !is_mine(study_path / ".")) {
    return std::nullopt;
  }
  const std::string text = read_file(file).value_or("");
  if (!text.starts_with(kGroupHeading)) return std::nullopt;
  return find_group(text.substr(kGroupHeading.size(), text.find('\n') - kGroupHeading.size()));
}

// Some systems put service accounts in root's group, so it is trusted only on the way to a study,
// where any archive that root unpacks leaves folders that it can write.
bool is_administrators(gid_t group) {
  return is_private_group(group, 0) || is_unmapped_group(group);
}

[[noreturn]] void refuse(const fs::path& path, const std::string& fact, const std::string& remedy) {
  throw UserError(
      fmt::format("{} {}.\n  Through it they could run commands as you, or change the study's "
                  "results, so it was not used.\n  {}",
                  path.string(), fact, remedy));
}

void let_group_read(const fs::path& path, gid_t group) {
  const auto status = status_of(path);
  if (!status || S_ISLNK(status->st_mode)) return;
  const mode_t own = status->st_mode & S_IRWXU;
  const mode_t mode = S_ISDIR(status->st_mode) ? kOpenToGroup : own | (own & ~S_IWUSR) >> 3;
  if ((::chown(path.c_str(), -1, group) == 0 && ::chmod(path.c_str(), mode) == 0) ||
      errno == ENOENT) {
    return;
  }
  throw UserError(fmt::format("cannot open {} to the group {}: {}.\n  Name one of your own groups.",
                              path.string(), group_name(group), error_text()));
}

}  // namespace

Trust::Trust(const fs::path& study_path) {
  if (const char* named = std::getenv(kGroupVariable); named && *named) {
    groups_.push_back(group_called(named));
  }
  if (const auto opened = opened_to(study_path)) groups_.push_back(*opened);
}

bool Trust::trusts_user(uid_t user) const {
  return user == 0 || user == ::geteuid() ||
         std::ranges::any_of(groups_, [&](gid_t group) { return is_member(user, group); });
}

bool Trust::trusts_group(gid_t group) const {
  return std::ranges::count(groups_, group) > 0 ||
         (::geteuid() != 0 && is_private_group(group, ::geteuid()));
}

void Trust::check_one(const fs::path& path, const struct stat& status, bool on_the_way) const {
  const auto elsewhere_or_trust = [](const std::string& group) {
    return fmt::format("use another place; or, if you trust all of {}, set {}={}", group,
                       kGroupVariable, group);
  };
  if (!trusts_user(status.st_uid) && !(on_the_way && is_unmapped_user(status.st_uid))) {
    refuse(path, "belongs to another user, " + user_name(status.st_uid),
           fmt::format("Use a place of your own; or, if you trust all of a group that they are in, "
                       "name it in {}.",
                       kGroupVariable));
  }
  // In a sticky folder, such as /tmp, nobody can replace another's entry.
  if (S_ISLNK(status.st_mode) || (on_the_way && (status.st_mode & S_ISVTX))) return;
  const Writers writers = writers_of(path, status);
  const std::string close = "Run `chmod go-w " + path.string() + "`, or ";
  if (writers.everyone) refuse(path, "can be written by all users", close + "use another place.");
  for (const uid_t user : writers.users) {
    if (trusts_user(user)) continue;
    refuse(path, "can be written by another user, " + user_name(user),
           close + "use another place.");
  }
  for (const gid_t group : writers.groups) {
    if (trusts_group(group) || (on_the_way && is_administrators(group))) continue;
    refuse(path, "can be written by the users of the group " + group_name(group),
           close + elsewhere_or_trust(group_name(group)) + ".");
  }
}

std::optional<fs::path> Trust::follow(const fs::path& path) const {
  const fs::path whole = fs::absolute(path);
  std::deque<fs::path> ahead(whole.begin(), whole.end());
  fs::path here;  // has no links in it
  for (int links = 0; !ahead.empty();) {
    const fs::path name = std::move(ahead.front());
    ahead.pop_front();
    if (name.empty() || name == ".") continue;
    const fs::path next = name == ".." ? here.parent_path() : here / name;
    if (name.is_relative()) {
      const auto folder = status_of(here);
      if (!folder) return std::nullopt;
      check_one(here, *folder, true);
    }
    const auto status = status_of(next);
    if (!status) return std::nullopt;
    if (!S_ISLNK(status->st_mode)) {
      here = next;
      continue;
    }
    check_one(next, *status, true);
    std::error_code error;
    const fs::path target = fs::read_symlink(next, error);
    if (error || ++links > kMostLinks) return std::nullopt;
    ahead.insert(ahead.begin(), target.begin(), target.end());
  }
  return here;
}

bool Trust::check(const fs::path& path) const {
  const std::optional<fs::path> end = follow(path);
  const auto status = end ? status_of(*end) : std::nullopt;
  if (status) check_one(*end, *status, false);
  return status.has_value();
}

bool Trust::check_secret(const fs::path& file) const {
  struct stat status;
  if (!check(file) || ::stat(file.c_str(), &status) != 0) return false;
  const bool shared = std::ranges::count(groups_, status.st_gid) > 0;
  if (!(status.st_mode & (shared ? S_IRWXO : S_IRWXO | S_IRWXG))) return true;
  throw UserError(
      fmt::format("{0} is open to other users.\n  Whoever reads it can read and change the "
                  "study, so it was not used.\n  Run: chmod 600 {0}",
                  file.string()));
}

void Trust::check_way_to(const fs::path& path) const {
  const std::optional<fs::path> folder = follow(fs::absolute(path).parent_path());
  if (const auto status = folder ? status_of(*folder) : std::nullopt) {
    check_one(*folder, *status, true);
  }
}

void Trust::check_entry(const fs::path& entry) const {
  const auto status = status_of(entry);
  if (!status) return;
  check_one(entry, *status, false);
  if (S_ISLNK(status->st_mode)) check(entry);
}

void Trust::check_entries(const fs::path& folder) const {
  std::error_code error;
  for (fs::directory_iterator entry = open_folder(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    check_entry(entry->path());
  }
}

bool Trust::make_checked(const fs::path& folder) const {
  return check(folder) || (make_folder(folder) && check(folder));
}

void open_to_group(const fs::path& study_path, const std::string& name) {
  const gid_t group = group_called(name);
  if (opened_to(study_path) == group) return;
  const fs::path path = fs::canonical(study_path);
  let_group_read(path, group);
  for (fs::recursive_directory_iterator entry(path), end; entry != end; ++entry) {
    if (entry->path() == path / "nodes") {
      entry.disable_recursion_pending();  // etcd wants its directory private
    } else {
      let_group_read(entry->path(), group);
    }
  }
  replace_file(path / kGroupFile, fmt::format("{}{}\n", kGroupHeading, name));
  set_umask_for(path);
}

void take_directory(const fs::path& path) {
  const Trust trust(path);
  if (!trust.make_checked(path)) {
    throw UserError(
        fmt::format("cannot create {}: {}.\n  Check that its disk has room, and that you may "
                    "write there.",
                    path.string(), error_text()));
  }
  check_owner(path);
  if (fs::is_empty(path)) {
    drop_access_lists(path);
    fs::permissions(path, fs::perms::owner_all);
  }
  for (const char* name : kStudyEntries) {
    trust.check_entry(path / name);
    trust.check_entries(path / name);
  }
}

bool check_study_directory(const fs::path& path) {
  const Trust trust(path);
  if (!trust.check(path)) return false;
  for (const char* name : kStudyEntries) trust.check_entry(path / name);
  trust.check_secret(path / "secret");
  return true;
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
