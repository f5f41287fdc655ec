#include "platform/os/os_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>
#include <thread>

#include "platform/base/errors.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/files.h"
#include "platform/os/os_file.h"

namespace quorra::inline platform {
namespace {

namespace fs = std::filesystem;

// Waits a moment, because a process that has just been killed may not have let go yet.
bool lock_directory(int directory) {
  for (int tries = 0; tries < 100; ++tries) {
    // Some cluster file systems have no locks at all, which is no reason to refuse them.
    if (flock(directory, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return false;
}

class OsDisk final : public Disk {
 public:
  OsDisk(fs::path path, Descriptor directory)
      : path_(std::move(path)), directory_(std::move(directory)) {}

  std::vector<std::string> list() const override {
    std::vector<std::string> names;
    std::error_code error;
    for (fs::directory_iterator entry = open_folder(path_, error), end; entry != end;
         entry.increment(error)) {
      std::error_code unseen;
      if (entry->is_regular_file(unseen)) names.push_back(entry->path().filename());
      if (unseen && may_pass(unseen.value()))
        throw_disk_error("examine", entry->path(), unseen.value());
    }
    if (error) throw_disk_error("list", path_, error.value());
    std::ranges::sort(names);
    return names;
  }

  uint64_t free_bytes() const override {
    struct statvfs status;
    const bool known = fstatvfs(directory_.get(), &status) == 0 && status.f_blocks > 0;
    return known ? uint64_t(status.f_bavail) * status.f_frsize : UINT64_MAX;
  }

  std::shared_ptr<File> open(const std::string& name) override { return open_with(name, 0); }

  std::shared_ptr<File> create(const std::string& name) override {
    remove(name);  // Truncating would empty it under its readers.
    return open_with(name, O_CREAT | O_EXCL);
  }

  void rename(const std::string& from, const std::string& to) override {
    if (renameat(directory_.get(), from.c_str(), directory_.get(), to.c_str()) != 0) {
      throw_disk_error("rename", path_ / from, errno);
    }
  }

  void remove(const std::string& name) override {
    if (unlinkat(directory_.get(), name.c_str(), 0) != 0 && errno != ENOENT) {
      throw_disk_error("remove", path_ / name, errno);
    }
  }

  void sync_names() override {
    if (fsync(directory_.get()) != 0) throw_disk_error("sync", path_, errno);
  }

 private:
  std::shared_ptr<File> open_with(const std::string& name, int flags) {
    const fs::path path = path_ / name;
    Descriptor file(open_file_at(directory_.get(), name.c_str(), flags | O_RDWR, 0600));
    if (file) return make_os_file(std::move(file), path);
    if (errno == ENOENT && flags == 0) throw CorruptData(path.string() + " is missing");
    throw_disk_error("open", path, errno);
  }

  const fs::path path_;
  const Descriptor directory_;
};

Descriptor open_directory(const fs::path& path) {
  return Descriptor(open_file(path.c_str(), O_RDONLY | O_DIRECTORY));
}

// Syncs each new name, or a power cut could take the directory with all that was synced in it.
void make_directories(const fs::path& path) {
  if (access(path.c_str(), F_OK) == 0 || !path.has_relative_path()) return;
  make_directories(path.parent_path());
  if (mkdir(path.c_str(), 0700) == 0) fsync(open_directory(path.parent_path()).get());
}

}  // namespace

std::unique_ptr<Disk> open_disk(const fs::path& directory) {
  const fs::path path = fs::absolute(directory);
  make_directories(path);
  Descriptor descriptor = open_directory(path);
  if (!descriptor) {
    throw UserError(fmt::format(
        "cannot create or open the directory {}: {}.\n  This node has nowhere to keep its data.\n"
        "  Check the path and its permissions.",
        path.string(), error_text()));
  }
  if (!lock_directory(descriptor.get())) {
    throw UserError(fmt::format(
        "another process is using the directory {}.\n  Two nodes there would destroy each other's "
        "data, so this one has not started.\n  Stop the other, or give this one its own directory.",
        path.string()));
  }
  return std::make_unique<OsDisk>(path, std::move(descriptor));
}

}  // namespace quorra::inline platform
