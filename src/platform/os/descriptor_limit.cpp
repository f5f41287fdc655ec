#include "platform/os/descriptor_limit.h"

#include <fcntl.h>
#include <sys/resource.h>

namespace quorra::inline platform {

size_t descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

void raise_descriptor_limit() {
  if (rlimit limit; ::getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    ::setrlimit(RLIMIT_NOFILE, &limit);
  }
}

int open_file_at(int folder, const char* name, int flags, int mode) {
  int file = -1;
  open_patiently([&] { return (file = ::openat(folder, name, flags | O_CLOEXEC, mode)) >= 0; });
  return file;
}

int open_file(const char* path, int flags, int mode) {
  return open_file_at(AT_FDCWD, path, flags, mode);
}

std::filesystem::directory_iterator open_folder(const std::filesystem::path& path,
                                                std::error_code& error) {
  std::filesystem::directory_iterator first;
  open_patiently([&] {
    first = std::filesystem::directory_iterator(path, error);
    errno = error.value();
    return !error;
  });
  return first;
}

}  // namespace quorra::inline platform
