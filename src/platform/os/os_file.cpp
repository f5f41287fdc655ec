#include "platform/os/os_file.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <sys/uio.h>

#include <algorithm>
#include <atomic>
#include <climits>
#include <mutex>
#include <ranges>

#include "platform/base/errors.h"
#include "platform/os/descriptor_limit.h"
#include "platform/os/direct_reads.h"
#include "platform/os/files.h"

namespace quorra::inline platform {
namespace {

// Large transfers bypass the page cache, which costs more than a copy does, and whose backlog of
// dirty pages would hold up small syncs (journal/disk-path.md). They go in whole blocks.
constexpr size_t kDirectReadFrom = 64 << 10;
constexpr size_t kQueuedReadFrom = 16 << 10;  // since these share the cost of waiting
constexpr size_t kDirectWriteFrom = 128 << 10;

std::atomic<uint64_t> bytes_read = 0;

// Aligned memory for this thread's transfers. It is less than a huge page, since most threads only
// ever use its first blocks.
MutableBytes transfer_room() {
  thread_local const Buffer room = Buffer::allocate(1 << 20);
  return room.writable();
}

bool is_aligned(const std::byte* memory) {
  return reinterpret_cast<uintptr_t>(memory) % kDiskBlock == 0;
}

// Copies pieces out as one stream.
class PieceReader {
 public:
  explicit PieceReader(std::span<const ByteView> pieces) {
    for (ByteView piece : pieces | std::views::reverse) {
      left_ += piece.size();
      if (!pieces_.empty() && piece.data() + piece.size() == pieces_.back().data()) {
        pieces_.back() = {piece.data(), piece.size() + pieces_.back().size()};
      } else if (!piece.empty()) {
        pieces_.push_back(piece);
      }
    }
  }

  size_t left() const { return left_; }

  // The next bytes, as far as they lie in whole aligned blocks already. They are not taken.
  std::vector<iovec> blocks_in_place() const {
    std::vector<iovec> parts;
    for (ByteView piece : pieces_ | std::views::reverse | std::views::take(IOV_MAX)) {
      const size_t blocks = piece.size() / kDiskBlock * kDiskBlock;
      if (blocks == 0 || !is_aligned(piece.data())) break;
      parts.push_back({const_cast<std::byte*>(piece.data()), blocks});
      if (blocks < piece.size()) break;
    }
    return parts;
  }

  void skip(size_t count) {
    left_ -= count;
    for (; count > 0 && count >= pieces_.back().size(); pieces_.pop_back()) {
      count -= pieces_.back().size();
    }
    if (count > 0) pieces_.back() = pieces_.back().subspan(count);
  }

  // The next bytes, up to `most` and to what fits in transfer_room(), where they are put.
  ByteView take(size_t most) {
    const MutableBytes out = transfer_room().first(std::min({most, left_, transfer_room().size()}));
    for (size_t filled = 0; filled < out.size();) {
      const size_t count = std::min(pieces_.back().size(), out.size() - filled);
      std::copy_n(pieces_.back().data(), count, out.data() + filled);
      filled += count;
      skip(count);
    }
    return out;
  }

 private:
  std::vector<ByteView> pieces_;  // the last first, and joined where they adjoin
  size_t left_ = 0;
};

class OsFile final : public File {
 public:
  OsFile(Descriptor file, std::filesystem::path path)
      : file_(std::move(file)), path_(std::move(path)) {}

  uint64_t size() const override { return status().st_size; }
  bool has_other_names() const override { return status().st_nlink > 1; }

  uint64_t version() const override {
    const struct stat now = status();
    const int64_t key[] = {int64_t(now.st_ino), now.st_size, now.st_ctim.tv_sec,
                           now.st_ctim.tv_nsec};
    return checksum(std::as_bytes(std::span(key)));
  }

  void read(uint64_t offset, MutableBytes out) const override {
    const bool possible = offset < INT64_MAX - kDiskBlock - out.size();
    Descriptor direct = out.size() >= kDirectReadFrom ? open_direct() : Descriptor();
    while (!out.empty()) {
      const ssize_t count = !possible ? 0
                            : direct  ? read_direct(direct, offset, out)
                                      : pread(file_.get(), out.data(), out.size(), offset);
      if (count > 0) {
        out = out.subspan(count);
        offset += count;
        bytes_read.fetch_add(count, std::memory_order_relaxed);
      } else if (direct) {
        direct = Descriptor();  // a plain read succeeds where it could not, or tells why
      } else if (count == 0) {
        if (offset >= size()) throw CorruptData(path_.string() + " ends too soon");
        throw Unreadable(fmt::format("cannot read {} to its end", path_.string()));
      } else if (errno != EINTR) {
        if (!means_damage(errno)) throw_disk_error("read", path_, errno);
        throw Unreadable(fmt::format("cannot read {}: {}", path_.string(), error_text(errno)));
      }
    }
  }

  void expect(uint64_t offset, uint64_t bytes) const override {
    if (bytes > 0 && bytes < kDirectReadFrom)
      posix_fadvise(file_.get(), offset, bytes, POSIX_FADV_WILLNEED);
  }

  std::function<Buffer()> read_later(uint64_t offset, size_t bytes) const override {
    std::shared_ptr<const Descriptor> direct = bytes >= kQueuedReadFrom ? shared_direct() : nullptr;
    if (!direct || !*direct) return nullptr;
    return [take = queue_direct_read(std::move(direct), offset, bytes)] {
      Buffer got = take();
      bytes_read.fetch_add(got.size(), std::memory_order_relaxed);
      return got;
    };
  }

  void append(uint64_t end, std::span<const ByteView> pieces) override {
    PieceReader source(pieces);
    if (Descriptor direct = source.left() >= kDirectWriteFrom ? open_direct() : Descriptor()) {
      write_cached(source.take(-end % kDiskBlock), end);
      while (source.left() >= kDiskBlock) {
        if (write_in_place(direct, source, end)) continue;
        const ByteView blocks = source.take(source.left() / kDiskBlock * kDiskBlock);
        const size_t count =
            std::max<ssize_t>(pwrite(direct.get(), blocks.data(), blocks.size(), end), 0);
        end += count;
        write_cached(blocks.subspan(count), end);  // Succeeds where it could not, or tells why.
      }
    }
    while (source.left() > 0) write_cached(source.take(SIZE_MAX), end);
  }

  void reserve(uint64_t bytes) override {
    if (fallocate(file_.get(), FALLOC_FL_KEEP_SIZE, size(), bytes) != 0 && lacks_room(errno))
      throw_disk_error("set room aside for", path_, errno);
  }

  void overwrite(uint64_t offset, ByteView bytes) override { write_cached(bytes, offset); }

  void sync() override {
    std::lock_guard lock(sync_mutex_);  // The kernel tells only one caller of each failure.
    if (failure_ == 0 && fdatasync(file_.get()) != 0) failure_ = errno;
    if (failure_ != 0) throw_disk_error("sync", path_, failure_);
  }

  void drop_cache() override { posix_fadvise(file_.get(), 0, 0, POSIX_FADV_DONTNEED); }

 private:
  struct stat status() const {
    struct stat status;
    if (fstat(file_.get(), &status) != 0) throw_disk_error("examine", path_, errno);
    return status;
  }

  // Nothing, if the file system has no direct I/O. It works on a removed file too.
  Descriptor open_direct() const {
    const std::string self = fmt::format("/proc/self/fd/{}", file_.get());
    return Descriptor(open(self.c_str(), O_RDWR | O_DIRECT | O_CLOEXEC));
  }

  // It stays open only while reads are queued for it.
  std::shared_ptr<const Descriptor> shared_direct() const {
    const std::lock_guard lock(direct_mutex_);
    std::shared_ptr<const Descriptor> direct = direct_.lock();
    if (!direct) direct_ = direct = std::make_shared<Descriptor>(open_direct());
    return direct;
  }

  // Like pread(), but 0 need not mean the file's end.
  static ssize_t read_direct(const Descriptor& direct, uint64_t offset, MutableBytes out) {
    if (offset % kDiskBlock == 0 && is_aligned(out.data()) && out.size() >= kDiskBlock) {
      return pread(direct.get(), out.data(), out.size() & -kDiskBlock, offset);
    }
    const MutableBytes room = transfer_room();
    const size_t skipped = offset % kDiskBlock;
    const size_t wanted =
        std::min(room.size(), (skipped + out.size() + kDiskBlock - 1) & -kDiskBlock);
    const ssize_t count = pread(direct.get(), room.data(), wanted, offset - skipped);
    if (count <= static_cast<ssize_t>(skipped)) return std::min<ssize_t>(count, 0);
    return std::copy_n(&room[skipped], std::min(count - skipped, out.size()), out.data()) -
           out.data();
  }

  // False if nothing could be written without a copy.
  static bool write_in_place(const Descriptor& direct, PieceReader& source, uint64_t& end) {
    const std::vector<iovec> parts = source.blocks_in_place();
    const ssize_t count =
        parts.empty() ? 0 : pwritev(direct.get(), parts.data(), parts.size(), end);
    if (count <= 0) return false;
    source.skip(count);
    end += count;
    return true;
  }

  void write_cached(ByteView bytes, uint64_t& end) {
    while (!bytes.empty()) {
      const ssize_t count = pwrite(file_.get(), bytes.data(), bytes.size(), end);
      if (count < 0 && errno == EINTR) continue;
      if (count < 0) throw_disk_error("write", path_, errno);
      bytes = bytes.subspan(count);
      end += count;
    }
  }

  const Descriptor file_;
  const std::filesystem::path path_;
  mutable std::mutex direct_mutex_;
  mutable std::weak_ptr<const Descriptor> direct_;
  std::mutex sync_mutex_;
  int failure_ = 0;
};

}  // namespace

std::shared_ptr<File> make_os_file(Descriptor file, std::filesystem::path path) {
  return std::make_shared<OsFile>(std::move(file), std::move(path));
}

Descriptor open_log(const std::filesystem::path& path, int mode) try {
  const auto open = [&] {
    return Descriptor(open_file(path.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_NOFOLLOW, mode));
  };
  Descriptor log = open();
  struct stat status {};
  if (!log || fstat(log.get(), &status) != 0 || status.st_nlink == 1) return log;
  replace_file(path, read_file(path).value_or(""), mode);
  return open();
} catch (const UserError&) {
  return Descriptor();
}

uint64_t bytes_read_from_files() { return bytes_read; }

void throw_disk_error(std::string_view action, const std::filesystem::path& path, int code) {
  const char* remedy = lacks_descriptors(code) ? ". The disk may be sound: raise `ulimit -Hn`" : "";
  const std::string what =
      fmt::format("cannot {} {}: {}{}", action, path.string(), error_text(code), remedy);
  if (lacks_room(code)) throw DiskFull(what);
  if (means_damage(code)) throw DiskFault(what);
  throw DiskError(what);
}

}  // namespace quorra::inline platform
