/* Preloaded into every process of a lab, for faults that the kernel cannot be asked for.
 *
 * A file's attribute user.bad_sector holds an offset, and reads of the sector there fail. So the
 * fault follows the file through renames and reboots, and ends with it.
 * While $UNDER_QUOTA exists, file systems say that they have plenty of room, however full they are.
 * With $NO_RESERVE, they cannot set room aside beyond a file's end, like NFS.
 */
#define _GNU_SOURCE 1
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/statvfs.h>
#include <sys/xattr.h>
#include <unistd.h>

#define NEXT(f) ((__typeof__(f)*)dlsym(RTLD_NEXT, #f))
enum { kSector = 4096 };

/* How many of the bytes come before a bad sector. A negative `at` is the file's position. */
static size_t readable(int fd, size_t count, off_t at) {
  char text[24] = "";
  const int saved = errno;
  if (fgetxattr(fd, "user.bad_sector", text, sizeof text - 1) > 0) {
    const off_t bad = atol(text) / kSector * kSector, from = at < 0 ? lseek(fd, 0, SEEK_CUR) : at;
    if (from < bad + kSector && from + (off_t)count > bad) count = from < bad ? bad - from : 0;
  }
  errno = saved;
  return count;
}

ssize_t read(int fd, void* to, size_t count) {
  const size_t good = readable(fd, count, -1);
  return good || !count ? NEXT(read)(fd, to, good) : (errno = EIO, -1);
}

ssize_t pread(int fd, void* to, size_t count, off_t at) {
  const size_t good = readable(fd, count, at);
  return good || !count ? NEXT(pread)(fd, to, good, at) : (errno = EIO, -1);
}

ssize_t pread64(int fd, void* to, size_t count, off_t at) { return pread(fd, to, count, at); }

int fallocate(int fd, int mode, off_t at, off_t count) {
  return getenv("NO_RESERVE") ? (errno = EOPNOTSUPP, -1) : NEXT(fallocate)(fd, mode, at, count);
}

static int with_room(int result, struct statvfs* status) {
  const char* sign = getenv("UNDER_QUOTA");
  const unsigned long more = 1 << 24;
  if (result == 0 && sign && access(sign, F_OK) == 0)
    status->f_blocks += more, status->f_bfree += more, status->f_bavail += more;
  return result;
}

int fstatvfs(int fd, struct statvfs* status) {
  return with_room(NEXT(fstatvfs)(fd, status), status);
}

int statvfs(const char* path, struct statvfs* status) {
  return with_room(NEXT(statvfs)(path, status), status);
}
