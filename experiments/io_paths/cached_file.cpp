#include "cached_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <climits>
#include <mutex>

#include "platform/base/errors.h"

namespace quorra {
namespace {

// Long files go to the medium in stretches of this size as they are written.
constexpr uint64_t kStretch = 4 << 20;

class CachedFile final : public File {
 public:
  CachedFile(Descriptor file, std::filesystem::path path)
      : file_(std::move(file)), path_(std::move(path)) {}

  uint64_t size() const override {
    struct stat status;
    if (fstat(file_.get(), &status) != 0) throw_disk_error("examine", path_, errno);
    return status.st_size;
  }

  void read(uint64_t offset, MutableBytes out) const override {
    while (!out.empty()) {
      const bool possible = offset < INT64_MAX - out.size();
      const ssize_t count = possible ? pread(file_.get(), out.data(), out.size(), offset) : 0;
      if (count == 0) throw CorruptData(path_.string() + " ends too soon");
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) throw_disk_error("read", path_, errno);
      out = out.subspan(count);
      offset += count;
    }
  }

  void append(uint64_t end, std::span<const ByteView> pieces) override {
    std::vector<ByteView> rest(pieces.rbegin(), pieces.rend());
    std::erase_if(rest, [](ByteView piece) { return piece.empty(); });
    while (!rest.empty()) {
      const size_t count = write_some(rest, end, kStretch - end % kStretch);
      end += count;
      if (count > 0 && end % kStretch == 0) write_back(end);
    }
  }

  void overwrite(uint64_t offset, ByteView bytes) override {
    for (std::vector<ByteView> rest{bytes}; !rest.empty();) {
      offset += write_some(rest, offset, kStretch);
    }
  }

  void sync() override {
    std::lock_guard lock(sync_mutex_);  // The kernel tells only one caller of each failure.
    if (failure_ == 0 && fdatasync(file_.get()) != 0) failure_ = errno;
    if (failure_ != 0) throw_disk_error("sync", path_, failure_);
  }

  void drop_cache() override {
    flush_range(0, 0);  // Dirty pages cannot be dropped.
    posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED);
  }

 private:
  // Writes up to `most` bytes, and takes them off `rest`, which has the next piece at its back.
  size_t write_some(std::vector<ByteView>& rest, uint64_t offset, size_t most) {
    std::vector<iovec> parts;
    for (size_t i = rest.size(); i-- > 0 && most > 0 && parts.size() < IOV_MAX;) {
      parts.push_back({const_cast<std::byte*>(rest[i].data()), std::min(most, rest[i].size())});
      most -= parts.back().iov_len;
    }
    const ssize_t count = pwritev(file_.get(), parts.data(), parts.size(), offset);
    if (count < 0 && errno == EINTR) return 0;
    if (count < 0) throw_disk_error("write", path_, errno);
    size_t left = count;
    for (; !rest.empty() && left >= rest.back().size(); rest.pop_back()) left -= rest.back().size();
    if (left > 0) rest.back() = rest.back().subspan(left);
    return count;
  }

  // Starts the stretch that ends at `end` on its way, and waits for the one before it.
  void write_back(uint64_t end) {
    sync_file_range(file_.get(), end - kStretch, kStretch, SYNC_FILE_RANGE_WRITE);
    if (end > kStretch) flush_range(end - 2 * kStretch, kStretch);
  }

  void flush_range(uint64_t offset, uint64_t size) {
    std::lock_guard lock(sync_mutex_);
    const int result = sync_file_range(file_.get(), offset, size, SYNC_FILE_RANGE_WRITE_AND_WAIT);
    if (result != 0 && errno != ENOSYS && errno != EINVAL) failure_ = errno;
  }

  const Descriptor file_;
  const std::filesystem::path path_;
  std::mutex sync_mutex_;
  int failure_ = 0;
};

}  // namespace

std::shared_ptr<File> make_cached_file(Descriptor file, std::filesystem::path path) {
  return std::make_shared<CachedFile>(std::move(file), std::move(path));
}

}  // namespace quorra
