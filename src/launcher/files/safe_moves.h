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

// Returns why it stays; or nothing, if it has gone or the same is there already.
std::string move_unless_taken(const std::filesystem::path& from, const std::filesystem::path& to);

}  // namespace quorra::launcher
