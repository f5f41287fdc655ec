// Moves files into the user's folders without ever replacing one, on any file system.
#pragma once

#include <filesystem>
#include <string>

namespace quorra::launcher {

// Whether anything has that name, even a link that leads nowhere.
bool is_taken(const std::filesystem::path& path);

// False unless both are regular files. Throws FileError.
bool have_same_bytes(const std::filesystem::path& one, const std::filesystem::path& other);

// Only their owner can write in them, whatever the umask, or a default access list, would allow.
void make_closed_folders(const std::filesystem::path& folder);

// A random name in the same folder, which no run takes for an input.
std::filesystem::path new_draft_beside(const std::filesystem::path& path);

// Waits until a file, or the names in a folder, are on the disk. It passes over a link, and
// whatever cannot be opened. Throws FileError.
void sync_path(const std::filesystem::path& path);

// A run may have made its folders read-only. Neither of these follows a link, or throws.
void open_to_owner(const std::filesystem::path& folder);
void remove_whole(const std::filesystem::path& path);

// As `cp -a` does, and synced. Throws FileError, and then leaves no part of the copy.
void copy_whole(const std::filesystem::path& from, const std::filesystem::path& to);

// False if it stays, because the name is taken by something else than the same bytes. Throws
// FileError or filesystem_error.
bool move_unless_taken(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace quorra::launcher
