// Preloaded into `quorra`. While the file that $SHORT_READS names exists, a direct read of a
// shard's file gives at most one sector. The bytes that it gives are right, and it reports no
// error.
#ifndef _GNU_SOURCE
#define _GNU_SOURCE
#endif
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_struck(int fd) {
  const char* flag = getenv("SHORT_READS");
  char link[40], path[1024] = "";
  if (!flag || access(flag, F_OK) != 0 || !(fcntl(fd, F_GETFL) & O_DIRECT)) return 0;
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/shard-");
}

ssize_t pread(int fd, void* out, size_t bytes, off_t at) {
  const ssize_t count = syscall(SYS_pread64, fd, out, bytes, at);
  return count > 512 && is_struck(fd) ? 512 : count;
}
ssize_t pread64(int fd, void* out, size_t bytes, off_t at) { return pread(fd, out, bytes, at); }
