// The machine's users and groups. Thread-safe.
#pragma once

#include <sys/stat.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace quorra::inline platform {

// The number, if it has no name.
std::string user_name(uid_t user);
std::string group_name(gid_t group);
// By name or by number.
std::optional<gid_t> find_group(const std::string& name);

bool is_member(uid_t user, gid_t group);
// Whether it is the group that many systems make for each user: it has the user's name,
// and no other members.
bool is_private_group(gid_t group, uid_t user);

// Who may write a file besides its owner, by its mode and its POSIX access control list.
struct Writers {
  bool everyone = false;
  std::vector<uid_t> users;
  std::vector<gid_t> groups;
};
Writers writers_of(const std::filesystem::path& path, const struct stat& status);

// Whether an open file is a regular one that another user may be able to reach and read.
bool others_can_read(int descriptor);

// Drops a folder's access control lists, so that its mode and the umask alone decide.
void drop_access_lists(const std::filesystem::path& folder);
// Only that which new entries would inherit.
void drop_default_access_list(const std::filesystem::path& folder);
bool has_access_list(const std::filesystem::path& path);

}  // namespace quorra::inline platform
