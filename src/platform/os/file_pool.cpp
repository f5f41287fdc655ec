#include "platform/os/file_pool.h"

#include <vector>

namespace quorra::inline platform {

class FilePool::Handle final : public File {
 public:
  Handle(std::shared_ptr<FilePool> pool, std::string name, const std::shared_ptr<File>& file)
      : pool_(std::move(pool)),
        name_(std::move(name)),
        open_(file),
        ticket_(pool_->hold(file)),
        own_version_(version_of(*file)) {}
  ~Handle() override { pool_->forget(*this); }

  const std::string& name() const { return name_; }
  uint64_t ticket() const { return ticket_; }

  uint64_t size() const override { return present()->size(); }
  bool has_other_names() const override { return present()->has_other_names(); }
  uint64_t version() const override {
    const std::lock_guard lock(mutex_);
    return own_version_;
  }
  void read(uint64_t offset, MutableBytes out) const override try {
    opened()->read(offset, out);
  } catch (const DiskFault& fault) {
    throw Unreadable(fault.what());
  }
  void expect(uint64_t offset, uint64_t bytes) const override try {
    opened()->expect(offset, bytes);
  } catch (const std::runtime_error&) {
    return;  // the read will tell why
  }
  std::function<Buffer()> read_later(uint64_t offset, size_t bytes) const override try {
    return opened()->read_later(offset, bytes);
  } catch (const std::runtime_error&) {
    return nullptr;  // likewise
  }
  void reserve(uint64_t bytes) override { present()->reserve(bytes); }
  void append(uint64_t end, std::span<const ByteView> pieces) override {
    for_writing()->append(end, pieces);
  }
  void overwrite(uint64_t offset, ByteView bytes) override {
    for_writing()->overwrite(offset, bytes);
  }

  // If it fails, the descriptor stays, and so does its memory of the failure.
  void sync() override {
    const std::shared_ptr<File> file = for_writing();
    file->sync();
    const uint64_t version = version_of(*file);
    const std::lock_guard lock(mutex_);
    if (own_version_ != 0) own_version_ = version;
    unsynced_.reset();
  }

  void drop_cache() override try { opened()->drop_cache(); } catch (const CorruptData&) {
    // It is gone, as the next read will say.
  } catch (const DiskFault&) {
    // Or it cannot be opened.
  }

  void keep_open() try {
    std::shared_ptr<File> file = opened();
    const std::lock_guard lock(mutex_);
    nameless_ = std::move(file);
  } catch (const CorruptData&) {
    // Likewise.
  } catch (const DiskFault&) {
    // Likewise.
  }

 private:
  static uint64_t version_of(const File& file) try {
    return file.version();
  } catch (const DiskError&) {
    return 0;
  }

  std::shared_ptr<File> opened() const {
    const std::lock_guard lock(mutex_);
    std::shared_ptr<File> file = open_.lock();
    if (!file) {
      open_ = file = pool_->open_(name_);
      ticket_ = pool_->hold(file);
    }
    return file;
  }

  // For the calls that may throw only DiskError.
  std::shared_ptr<File> present() const try {
    return opened();
  } catch (const CorruptData& missing) {
    throw DiskError(missing.what());
  }

  std::shared_ptr<File> for_writing() {
    std::shared_ptr<File> file = present();
    const std::lock_guard lock(mutex_);
    if (!unsynced_ && version_of(*file) != own_version_) own_version_ = 0;
    return unsynced_ = std::move(file);
  }

  const std::shared_ptr<FilePool> pool_;
  const std::string name_;
  mutable std::mutex mutex_;
  mutable std::weak_ptr<File> open_;
  mutable uint64_t ticket_;
  uint64_t own_version_;  // 0 for good, once a write of its own may have hidden another's
  // Each keeps it open. A failed write may be told only to the descriptor that made it.
  std::shared_ptr<File> unsynced_, nameless_;
};

std::shared_ptr<File> FilePool::add(const std::string& name, std::shared_ptr<File> file) {
  const auto handle = std::make_shared<Handle>(shared_from_this(), name, file);
  const std::lock_guard lock(mutex_);
  handles_.emplace(name, handle);
  return handle;
}

bool FilePool::keep_open(const std::string& name) {
  std::vector<std::shared_ptr<Handle>> handles;
  {
    const std::lock_guard lock(mutex_);
    for (auto [it, end] = handles_.equal_range(name); it != end; ++it)
      handles.push_back(it->second.lock());
  }
  for (const std::shared_ptr<Handle>& handle : handles) {
    if (handle) handle->keep_open();
  }
  return !handles.empty();
}

uint64_t FilePool::hold(std::shared_ptr<File> file) {
  decltype(held_)::node_type oldest;  // closed outside the lock, since that may be slow
  const std::lock_guard lock(mutex_);
  held_[++last_ticket_] = std::move(file);
  if (held_.size() > most_open_) oldest = held_.extract(held_.begin());
  return last_ticket_;
}

void FilePool::forget(const Handle& handle) {
  decltype(held_)::node_type file;  // likewise
  const std::lock_guard lock(mutex_);
  file = held_.extract(handle.ticket());
  for (auto [it, end] = handles_.equal_range(handle.name()); it != end;)
    it = it->second.expired() ? handles_.erase(it) : std::next(it);
}

}  // namespace quorra::inline platform
