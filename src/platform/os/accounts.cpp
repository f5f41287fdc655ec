#include "platform/os/accounts.h"

#include "platform/os/held_folder.h"

#include <endian.h>
#include <grp.h>
#include <linux/posix_acl.h>
#include <linux/posix_acl_xattr.h>
#include <pwd.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <map>
#include <mutex>

namespace quorra::inline platform {
namespace {

constexpr char kAccessList[] = "system.posix_acl_access";
constexpr char kDefaultList[] = "system.posix_acl_default";
constexpr size_t kLongestAttribute = 64 << 10;

// An entry of the user or group database, with the memory that it points into.
template <class Entry>
class Lookup {
 public:
  template <class Key>
  Lookup(int (*get)(Key, Entry*, char*, size_t, Entry**), std::type_identity_t<Key> key) {
    while (get(key, &entry_, room_.data(), room_.size(), &found_) == ERANGE) {
      room_.resize(2 * room_.size());
    }
  }
  Lookup(const Lookup&) = delete;

  explicit operator bool() const { return found_ != nullptr; }
  const Entry* operator->() const { return found_; }

 private:
  std::vector<char> room_ = std::vector<char>(4096);
  Entry entry_{};
  Entry* found_ = nullptr;
};

// `access` is S_IROTH or S_IXOTH. A group's bits also bound what an access control list grants.
bool is_open_to_others(const std::filesystem::path& path, const struct stat& status,
                       mode_t access) {
  if (status.st_uid != geteuid() && status.st_uid != 0) return true;
  if (status.st_mode & access) return true;
  return (status.st_mode & access << 3) &&
         (!is_private_group(status.st_gid, geteuid()) || has_access_list(path));
}

// A group's entry does not list those whose primary group it is.
bool is_anothers_primary_group(gid_t group, uid_t user) {
  static std::mutex mutex;
  static std::map<std::pair<gid_t, uid_t>, bool> answers;  // a large directory is slow to list
  const std::lock_guard lock(mutex);
  const auto [answer, is_new] = answers.try_emplace({group, user}, false);
  if (!is_new) return answer->second;
  setpwent();
  while (const passwd* account = getpwent())
    answer->second |= account->pw_gid == group && account->pw_uid != user;
  endpwent();
  return answer->second;
}

}  // namespace

std::string user_name(uid_t user) {
  const Lookup account(getpwuid_r, user);
  return account ? account->pw_name : std::to_string(user);
}

std::string group_name(gid_t group) {
  const Lookup entry(getgrgid_r, group);
  return entry ? entry->gr_name : std::to_string(group);
}

std::optional<gid_t> find_group(const std::string& name) {
  if (const Lookup entry(getgrnam_r, name.c_str()); entry) return entry->gr_gid;
  gid_t group = 0;
  const auto [end, error] = std::from_chars(name.data(), name.data() + name.size(), group);
  return error == std::errc() && !*end ? std::optional(group) : std::nullopt;
}

bool is_member(uid_t user, gid_t group) {
  const Lookup account(getpwuid_r, user);
  if (!account) return false;
  std::vector<gid_t> groups(1);
  for (int count = 1; getgrouplist(account->pw_name, account->pw_gid, groups.data(), &count) < 0;) {
    groups.resize(count);
  }
  return std::ranges::count(groups, group) > 0;
}

bool is_private_group(gid_t group, uid_t user) {
  const Lookup account(getpwuid_r, user);
  const Lookup entry(getgrgid_r, group);
  if (!account || !entry || account->pw_gid != group) return false;
  for (char** member = entry->gr_mem; *member; ++member) {
    if (std::strcmp(*member, account->pw_name) != 0) return false;
  }
  return std::strcmp(entry->gr_name, account->pw_name) == 0 &&
         !is_anothers_primary_group(group, user);
}

Writers writers_of(const std::filesystem::path& path, const struct stat& status) {
  Writers writers{.everyone = (status.st_mode & S_IWOTH) != 0};
  // With a list, the group's bits are the most that any of its entries may grant.
  if (!(status.st_mode & S_IWGRP)) return writers;
  std::vector<char> list(kLongestAttribute);
  list.resize(
      std::max<ssize_t>(0, lgetxattr(reach(path).c_str(), kAccessList, list.data(), list.size())));
  if (list.empty()) writers.groups.push_back(status.st_gid);
  posix_acl_xattr_entry entry;
  for (size_t at = sizeof(posix_acl_xattr_header); at + sizeof entry <= list.size();
       at += sizeof entry) {
    std::memcpy(&entry, list.data() + at, sizeof entry);
    if (!(le16toh(entry.e_perm) & ACL_WRITE)) continue;
    const uint16_t tag = le16toh(entry.e_tag);
    if (tag == ACL_USER) writers.users.push_back(le32toh(entry.e_id));
    if (tag == ACL_GROUP) writers.groups.push_back(le32toh(entry.e_id));
    if (tag == ACL_GROUP_OBJ) writers.groups.push_back(status.st_gid);
  }
  return writers;
}

bool others_can_read(int descriptor) {
  struct stat status;
  if (fstat(descriptor, &status) != 0 || !S_ISREG(status.st_mode) || status.st_nlink == 0)
    return false;
  std::error_code error;
  std::filesystem::path path =
      std::filesystem::read_symlink("/proc/self/fd/" + std::to_string(descriptor), error);
  if (!is_open_to_others(path, status, S_IROTH)) return false;
  while (path.has_relative_path()) {
    path = path.parent_path();
    if (stat(path.c_str(), &status) == 0 && !is_open_to_others(path, status, S_IXOTH)) return false;
  }
  return true;
}

bool has_access_list(const std::filesystem::path& path) {
  return getxattr(reach(path).c_str(), kAccessList, nullptr, 0) > 0;
}

void drop_default_access_list(const std::filesystem::path& folder) {
  removexattr(reach(folder).c_str(), kDefaultList);
}

void drop_access_lists(const std::filesystem::path& folder) {
  for (const char* list : {kDefaultList, kAccessList}) removexattr(reach(folder).c_str(), list);
}

}  // namespace quorra::inline platform
