#include "platform/os/descriptor_limit.h"

#include "platform/os/held_folder.h"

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
  const Route route = Route::to(path);
  return open_file_at(route.folder, route.rest.c_str(), flags, mode);
}

std::filesystem::directory_iterator open_folder(const std::filesystem::path& path,
                                                std::error_code& error) {
  std::filesystem::directory_iterator first;
  open_patiently([&] {
    first = std::filesystem::directory_iterator(reach(path), error);
    errno = error.value();
    return !error;
  });
  return first;
}

}  // namespace quorra::inline platform
