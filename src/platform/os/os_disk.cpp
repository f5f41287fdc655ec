#include "platform/os/os_disk.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/magic.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <sys/sysinfo.h>

#include <algorithm>
#include <thread>

#include "platform/base/errors.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/file_pool.h"
#include "platform/os/files.h"
#include "platform/os/held_folder.h"
#include "platform/os/os_file.h"
#include "platform/os/process_id.h"
#include "platform/os/right_of_way.h"

namespace quorra::inline platform {
namespace {

namespace fs = std::filesystem;

constexpr Duration kLongestGivingWay = 300ms;
// Freeing a large file at once holds up all other writes to its disk (journal/housekeeping.md).
constexpr off_t kFreedAtOnce = 4 << 20;

// Waits a moment, because a process that has just been killed may not have let go yet.
bool lock_directory(int directory) {
  for (int tries = 0; tries < 100; ++tries) {
    // Some cluster file systems have no locks at all, which is no reason to refuse them.
    if (flock(directory, LOCK_EX | LOCK_NB) == 0 || errno != EWOULDBLOCK) return true;
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  return false;
}

[[noreturn]] void refuse_second_writer(const fs::path& path) {
  throw UserError(fmt::format(
      "another process is using the directory {}.\n  Two nodes there would destroy each other's "
      "data, so this one has not started.\n  Stop the other, or give this one its own directory.",
      path.string()));
}

constexpr std::string_view kPermitPrefix = ".writer-";
constexpr char kVoidLockName[] = ".lock-is-void";

// `path` is only for messages, since it may lead elsewhere by now.
std::vector<std::string> files_in(const Descriptor& folder, const fs::path& path) {
  std::vector<std::string> names;
  std::error_code error;
  const fs::path held = fmt::format("/proc/self/fd/{}", folder.get());
  for (fs::directory_iterator entry = open_folder(held, error), end; entry != end;
       entry.increment(error)) {
    std::error_code unseen;
    if (entry->is_regular_file(unseen) || means_damage(unseen.value())) {
      names.push_back(entry->path().filename());
    } else if (unseen && may_pass(unseen.value())) {
      throw_disk_error("examine", path / entry->path().filename(), unseen.value());
    }
  }
  if (error) throw_disk_error("list", path, error.value());
  std::ranges::sort(names);
  return names;
}

// The right to write in a directory, which is an empty file there that is named after its owner.
// Each newcomer makes its own and then removes all others, so of any two at most one keeps it.
class Permit {
 public:
  Permit(fs::path path, Descriptor directory)
      : path_(std::move(path)), directory_(std::move(directory)) {
    struct stat status;
    if (::fstat(directory_.get(), &status) != 0) throw_disk_error("examine", path_, errno);
    // A copy of the directory has the permit of the original's writer, who is not in the way.
    const std::string ending = fmt::format("-in-{}-{}", status.st_dev, status.st_ino);
    name_ = fmt::format("{}{}{}", kPermitPrefix, ProcessId::own().text(), ending);

    const std::vector<std::string> earlier = permits();
    for (const std::string& name : earlier) {
      const auto owner = ProcessId::parse(name.substr(kPermitPrefix.size()));
      if (owner && owner->runs_here() && name.ends_with(ending)) refuse_second_writer(path_);
      const bool has_ended = name.ends_with(ending) && is_from_before_the_boot(name);
      revoked_a_strangers_ |= !has_ended && (!owner || !owner->is_here());
    }
    // A rank must be able to start on a full disk, since it then frees some.
    if (!Descriptor(open_file_at(folder(), name_.c_str(), O_WRONLY | O_CREAT, 0600)) &&
        (earlier.empty() || ::renameat(folder(), earlier[0].c_str(), folder(), name_.c_str()))) {
      throw_disk_error("write in", path_, errno);
    }
    for (const std::string& name : permits()) {
      if (name != name_ && ::unlinkat(folder(), name.c_str(), 0) != 0 && errno != ENOENT)
        throw_disk_error("remove", path_ / name, errno);
    }
  }

  int folder() const { return directory_.get(); }
  std::vector<std::string> files() const { return files_in(directory_, path_); }
  bool revoked_a_strangers() const { return revoked_a_strangers_; }

  // Asks the file server, and not this machine's cache. Throws DiskError.
  void check() const {
    struct statx status {};
    const bool seen =
        ::statx(folder(), name_.c_str(), AT_STATX_FORCE_SYNC, STATX_NLINK, &status) == 0;
    if (seen && status.stx_nlink > 0) return;
    if (!seen && errno != ENOENT) throw_disk_error("examine", path_ / name_, errno);
    throw DiskError(
        "its files were removed or replaced while it ran, or another process has taken them over");
  }

  void give_up() const {
    ::unlinkat(folder(), name_.c_str(), 0);
    ::flock(folder(), LOCK_UN);
  }

 private:
  // Only one kernel at a time mounts these file systems, and a client to which it exports them sees
  // another device. So whoever had this device before the boot is dead, and not merely frozen. If
  // the clock misleads, the writer is under this kernel, whose lock on the directory tells.
  bool is_from_before_the_boot(const std::string& permit) const {
    struct statfs system {};
    struct stat status {};
    struct sysinfo machine {};
    return ::fstatfs(folder(), &system) == 0 &&
           (system.f_type == EXT4_SUPER_MAGIC || system.f_type == XFS_SUPER_MAGIC) &&
           ::fstatat(folder(), permit.c_str(), &status, 0) == 0 && ::sysinfo(&machine) == 0 &&
           status.st_mtime < std::time(nullptr) - machine.uptime;
  }

  std::vector<std::string> permits() const {
    std::vector<std::string> names = files();
    std::erase_if(names, [](const std::string& name) { return !name.starts_with(kPermitPrefix); });
    return names;
  }

  const fs::path path_;
  const Descriptor directory_;
  std::string name_;
  bool revoked_a_strangers_ = false;
};

class FencedFile final : public File {
 public:
  FencedFile(std::shared_ptr<File> file, std::shared_ptr<const Permit> permit)
      : file_(std::move(file)), permit_(std::move(permit)) {}

  uint64_t size() const override { return file_->size(); }
  bool has_other_names() const override { return file_->has_other_names(); }
  uint64_t version() const override { return file_->version(); }
  void read(uint64_t offset, MutableBytes out) const override { file_->read(offset, out); }
  void expect(uint64_t offset, uint64_t bytes) const override { file_->expect(offset, bytes); }
  std::function<Buffer()> read_later(uint64_t offset, size_t bytes) const override {
    return file_->read_later(offset, bytes);
  }
  void drop_cache() override { file_->drop_cache(); }

  void append(uint64_t end, std::span<const ByteView> pieces) override {
    permit_->check();
    file_->append(end, pieces);
  }

  void reserve(uint64_t bytes) override { file_->reserve(bytes); }

  void overwrite(uint64_t offset, ByteView bytes) override {
    permit_->check();
    file_->overwrite(offset, bytes);
  }

  // Checked afterwards. A successor reads only after it has revoked the permit, so it then sees all
  // that this process was ever told is stored.
  void sync() override {
    file_->sync();
    permit_->check();
  }

 private:
  const std::shared_ptr<File> file_;
  const std::shared_ptr<const Permit> permit_;
};

std::shared_ptr<File> open_fenced(const fs::path& folder, std::shared_ptr<const Permit> permit,
                                  int flags, const std::string& name) {
  const fs::path path = folder / name;
  Descriptor file(open_file_at(permit->folder(), name.c_str(), flags | O_RDWR, 0600));
  if (file)
    return std::make_shared<FencedFile>(make_os_file(std::move(file), path), std::move(permit));
  if (errno == ENOENT && flags == 0) throw CorruptData(path.string() + " is missing");
  if (errno == EEXIST) return nullptr;
  throw_disk_error("open", path, errno);
}

class OsDisk final : public Disk {
 public:
  OsDisk(fs::path path, Descriptor directory, size_t most_descriptors)
      : path_(std::move(path)),
        permit_(std::make_shared<Permit>(path_, std::move(directory))),
        pool_(std::make_shared<FilePool>(most_descriptors,
                                         std::bind_front(open_fenced, path_, permit_, 0))) {}
  ~OsDisk() override { permit_->give_up(); }

  bool may_get_late_writes() const override { return permit_->revoked_a_strangers(); }

  std::vector<std::string> list() const override {
    std::vector<std::string> names = permit_->files();
    std::erase_if(names, [](const std::string& name) {
      return name.starts_with(kPermitPrefix) || name == kVoidLockName;
    });
    return names;
  }

  uint64_t free_bytes() const override {
    struct statvfs status;
    const bool known = fstatvfs(permit_->folder(), &status) == 0 && status.f_blocks > 0;
    return known ? uint64_t(status.f_bavail) * status.f_frsize : UINT64_MAX;
  }

  std::shared_ptr<File> open(const std::string& name) override {
    return pool_->add(name, open_fenced(path_, permit_, 0, name));
  }

  std::shared_ptr<File> create(const std::string& name) override {
    // Only a file that was seen before the permit was checked is removed, or a process that froze
    // here could remove its successor's. Truncating would empty it under its readers.
    if (faccessat(permit_->folder(), name.c_str(), F_OK, 0) == 0) remove(name);
    if (std::shared_ptr<File> file = create_new(name)) return file;
    throw_disk_error("open", path_ / name, EEXIST);
  }

  std::shared_ptr<File> create_new(const std::string& name) override {
    permit_->check();
    std::shared_ptr<File> file = open_fenced(path_, permit_, O_CREAT | O_EXCL, name);
    return file ? pool_->add(name, std::move(file)) : nullptr;
  }

  void rename(const std::string& from, const std::string& to) override {
    pool_->keep_open(from);
    pool_->keep_open(to);
    permit_->check();
    if (renameat(permit_->folder(), from.c_str(), permit_->folder(), to.c_str()) != 0) {
      throw_disk_error("rename", path_ / from, errno);
    }
  }

  void remove(const std::string& name) override {
    const bool is_in_use = pool_->keep_open(name);
    const Descriptor unused(
        is_in_use ? -1 : openat(permit_->folder(), name.c_str(), O_RDWR | O_CLOEXEC | O_NOFOLLOW));
    permit_->check();
    if (unlinkat(permit_->folder(), name.c_str(), 0) != 0 && errno != ENOENT) {
      throw_disk_error("remove", path_ / name, errno);
    }
    if (unused) free_gradually(unused);
  }

  void sync_names() override {
    if (fsync(permit_->folder()) != 0) throw_disk_error("sync", path_, errno);
    permit_->check();
  }

  void set_urgent(bool urgent) override { right_of_way_.set_urgent(urgent); }
  void give_way() override { right_of_way_.give_way(); }

 private:
  // Unless it has another name, as in a backup. Closing it frees whatever is left.
  static void free_gradually(const Descriptor& file) {
    struct stat status {};
    if (fstat(file.get(), &status) != 0 || status.st_nlink > 0) return;
    for (off_t size = status.st_size - kFreedAtOnce; size > 0; size -= kFreedAtOnce) {
      if (ftruncate(file.get(), size / kFreedAtOnce * kFreedAtOnce) != 0) return;
    }
  }

  const fs::path path_;
  const std::shared_ptr<const Permit> permit_;
  const std::shared_ptr<FilePool> pool_;
  RightOfWay right_of_way_{kLongestGivingWay};
};

Descriptor open_directory(const fs::path& path) {
  return Descriptor(open_file(path.c_str(), O_RDONLY | O_DIRECTORY));
}

// Syncs each new name, or a power cut could take the directory with all that was synced in it.
void make_directories(const fs::path& path) {
  if (access(reach(path).c_str(), F_OK) == 0 || !path.has_relative_path()) return;
  make_directories(path.parent_path());
  if (mkdir(reach(path).c_str(), 0700) != 0) return;
  if (const Descriptor above = open_directory(path.parent_path());
      (!above || fsync(above.get()) != 0) && may_pass(errno)) {
    throw_disk_error("sync", path.parent_path(), errno);
  }
}

}  // namespace

std::unique_ptr<Disk> open_disk(const fs::path& directory, size_t most_descriptors) {
  const fs::path path = fs::absolute(directory);
  make_directories(path);
  Descriptor descriptor = open_directory(path);
  if (!descriptor) {
    throw UserError(fmt::format(
        "cannot create or open the directory {}: {}.\n  This node has nowhere to keep its data.\n"
        "  Check the path and its permissions.",
        path.string(), error_text()));
  }
  if (!lock_directory(descriptor.get()) && faccessat(descriptor.get(), kVoidLockName, F_OK, 0) != 0)
    refuse_second_writer(path);
  return std::make_unique<OsDisk>(path, std::move(descriptor), most_descriptors);
}

void void_disk_lock(const fs::path& directory) { create_empty_file(directory / kVoidLockName); }

uint64_t device_identity(const std::filesystem::path& folder) {
  struct stat status {};
  const std::optional<std::string> boot = try_read_file("/proc/sys/kernel/random/boot_id");
  if (!boot || stat(reach(folder).c_str(), &status) != 0) return 0;
  return checksum(bytes_of(fmt::format("{}{}", *boot, status.st_dev)));
}

uint64_t folder_identity(const std::filesystem::path& folder) {
  struct statx status {};
  struct statfs system {};
  if (statx(AT_FDCWD, reach(folder).c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0 ||
      statfs(reach(folder).c_str(), &system) != 0) {
    return 0;
  }
  // Like machines give their own folders like inodes. NFS, Lustre and GPFS may have no more to
  // tell.
  constexpr std::array kNetworkTypes{0x6969L, 0x0bd00bd0L, 0x47504653L};
  if (std::ranges::count(kNetworkTypes, system.f_type) > 0) return status.stx_ino;
  if (!(status.stx_mask & STATX_BTIME)) return 0;
  const uint64_t key[] = {status.stx_ino, uint64_t(status.stx_btime.tv_sec),
                          status.stx_btime.tv_nsec};
  return checksum(std::as_bytes(std::span(key)));
}

}  // namespace quorra::inline platform
