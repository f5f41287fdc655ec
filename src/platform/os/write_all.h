#pragma once

#include <unistd.h>

#include <cerrno>
#include <string_view>

namespace quorra::inline platform {

// False if that fails; errno says why. One write() cannot tell: if the disk has room for only a
// part, it writes that part and leaves errno as it was.
inline bool write_all(int descriptor, std::string_view contents) {
  while (!contents.empty()) {
    const ssize_t written = ::write(descriptor, contents.data(), contents.size());
    if (written < 0 && errno != EINTR) return false;
    if (written > 0) contents.remove_prefix(written);
  }
  return true;
}

}  // namespace quorra::inline platform
