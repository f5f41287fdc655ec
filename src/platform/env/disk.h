#pragma once

#include <functional>
#include <memory>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

#include "platform/base/bytes.h"
#include "platform/base/errors.h"

namespace quorra::inline platform {

// The disk is full or failing. After one from a write or a sync, the file's contents are unknown.
class DiskError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

// There was no room, on the disk or in the user's quota. All that was synced earlier is unharmed.
class DiskFull : public DiskError {
  using DiskError::DiskError;
};

// An I/O error. It may be confined to one file, so whoever can do without that file need not stop.
class DiskFault : public DiskError {
  using DiskError::DiskError;
};

// The medium did not give up some bytes that the file has. That may pass.
class Unreadable : public CorruptData {
  using CorruptData::CorruptData;
};

// Blocking. Any thread may read while one writes and syncs. An open file stays readable when
// removed.
class File {
 public:
  static constexpr size_t kReadableBeyond = 128;

  virtual ~File() = default;

  virtual uint64_t size() const = 0;
  // Of the file as this object opened or last synced it. Opening it again gives another version if
  // anybody else has written to it, or replaced it by a copy. 0 if that cannot be told.
  virtual uint64_t version() const { return 0; }
  // As in a backup that is made of hard links. It must then not be written to any more.
  virtual bool has_other_names() const { return false; }
  // Throws CorruptData if the file ends too soon, and Unreadable.
  virtual void read(uint64_t offset, MutableBytes out) const = 0;
  // A hint that these bytes will soon be read, so that many small reads can wait for the medium
  // together. It does not wait, and never fails.
  virtual void expect(uint64_t /*offset*/, uint64_t /*bytes*/) const {}
  // Lets larger reads, of any files, wait for the medium together. The same thread later calls the
  // result, which gives the bytes, with kReadableBeyond more that may be loaded. If it gives none,
  // or is itself null, then read() gets them, or tells why it cannot. It may wait, but never fails.
  virtual std::function<Buffer()> read_later(uint64_t /*offset*/, size_t /*bytes*/) const {
    return nullptr;
  }
  // `end` is how much the caller has put in the file, since size() may be stale.
  virtual void append(uint64_t end, std::span<const ByteView> pieces) = 0;
  // Sets room aside for so many more bytes, if the file system can, so that nobody else can take
  // it. The file's size does not change. Throws DiskFull.
  virtual void reserve(uint64_t /*bytes*/) {}
  // Replaces bytes that the file has. Until the next sync, a power cut may leave any of the old
  // ones. It needs no room, unless the file system copies what it changes.
  virtual void overwrite(uint64_t offset, ByteView bytes) = 0;
  // Makes the contents survive a power cut. Once it has failed, it always fails.
  virtual void sync() = 0;
  // Makes later reads come from the medium: a cache may hold bytes that a failed sync never stored.
  virtual void drop_cache() = 0;
};

// One flat directory. Blocking and thread-safe.
class Disk {
 public:
  virtual ~Disk() = default;

  // Whether an earlier process may still finish an append that it had begun. Its files must then
  // not be appended to.
  virtual bool may_get_late_writes() const { return false; }
  virtual std::vector<std::string> list() const = 0;
  // As far as the file system tells: a quota may end it sooner.
  virtual uint64_t free_bytes() const = 0;
  // Throws CorruptData if there is no such file.
  virtual std::shared_ptr<File> open(const std::string& name) = 0;
  // Replaces any file of that name.
  virtual std::shared_ptr<File> create(const std::string& name) = 0;
  // Null if there is a file of that name, even one that list() and open() do not show.
  virtual std::shared_ptr<File> create_new(const std::string& name) = 0;
  virtual void rename(const std::string& from, const std::string& to) = 0;
  // Does nothing if there is no such file.
  virtual void remove(const std::string& name) = 0;
  // Makes earlier creations, renames and removals survive a power cut.
  virtual void sync_names() = 0;

  // Whether somebody now waits for small writes. It never blocks.
  virtual void set_urgent(bool /*urgent*/) {}
  // Bulk work calls this between its steps, with no lock held. It waits a little while that is so.
  virtual void give_way() {}
};

// Creates, writes and syncs a file, but not its name. If there is no room, it leaves none of it.
inline std::shared_ptr<File> write_new_file(Disk& disk, const std::string& name,
                                            std::span<const ByteView> pieces) {
  std::shared_ptr<File> file = disk.create(name);
  try {
    file->append(0, pieces);
    file->sync();
  } catch (const DiskFull&) {
    disk.remove(name);
    throw;
  }
  return file;
}

}  // namespace quorra::inline platform
