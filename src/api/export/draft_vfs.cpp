#include "api/export/draft_vfs.h"

#include <fcntl.h>
#include <sqlite3.h>
#include <unistd.h>

#include <cstring>

#include "platform/os/descriptor_limit.h"

namespace quorra::api {
namespace {

struct OpenDraft : sqlite3_file {
  int descriptor;
};
int& descriptor_of(sqlite3_file* file) { return static_cast<OpenDraft*>(file)->descriptor; }

int read(sqlite3_file* file, void* bytes, int size, sqlite3_int64 offset) {
  std::memset(bytes, 0, size);
  const ssize_t got = ::pread(descriptor_of(file), bytes, size, offset);
  return got < 0 ? SQLITE_IOERR_READ : got < size ? SQLITE_IOERR_SHORT_READ : SQLITE_OK;
}

int write(sqlite3_file* file, const void* bytes, int size, sqlite3_int64 offset) {
  for (ssize_t done = 0, put = 0; done < size; done += put) {
    put = ::pwrite(descriptor_of(file), static_cast<const char*>(bytes) + done, size - done,
                   offset + done);
    if (put <= 0) return SQLITE_IOERR_WRITE;
  }
  return SQLITE_OK;
}

int measure(sqlite3_file* file, sqlite3_int64* size) {
  *size = ::lseek(descriptor_of(file), 0, SEEK_END);
  return *size < 0 ? SQLITE_IOERR_FSTAT : SQLITE_OK;
}

constexpr auto kNothing = [](auto...) { return 0; };
constexpr sqlite3_io_methods kMethods = {
    .iVersion = 1,
    .xClose = [](sqlite3_file* file) { return ::close(descriptor_of(file)) ? SQLITE_IOERR : 0; },
    .xRead = read,
    .xWrite = write,
    .xTruncate = kNothing,  // it only grows
    .xSync = kNothing,
    .xFileSize = measure,
    .xLock = kNothing,
    .xUnlock = kNothing,
    .xFileControl = [](auto...) { return SQLITE_NOTFOUND; },
    .xDeviceCharacteristics = kNothing};

}  // namespace

const char* draft_vfs() {
  static sqlite3_vfs vfs = [] {
    sqlite3_vfs own = *sqlite3_vfs_find(nullptr);
    own.zName = "quorra-draft";
    own.xFullPathname = [](sqlite3_vfs*, const char* path, int size, char* full) {
      sqlite3_snprintf(size, full, "%s", path);
      return SQLITE_OK;
    };
    own.xOpen = [](sqlite3_vfs*, const char* path, sqlite3_file* file, int, int*) {
      descriptor_of(file) = path ? open_file(path, O_RDWR) : -1;
      file->pMethods = descriptor_of(file) < 0 ? nullptr : &kMethods;
      return file->pMethods ? SQLITE_OK : SQLITE_CANTOPEN;
    };
    return own;
  }();
  sqlite3_vfs_register(&vfs, /*makeDflt=*/0);
  return vfs.zName;
}

}  // namespace quorra::api
