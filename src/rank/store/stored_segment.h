#pragma once

#include <atomic>
#include <memory>
#include <string>
#include <vector>

#include "platform/env/disk.h"
#include "rank/store/segment.h"

namespace quorra::rank {

// A synced segment in a file. Thread-safe, and readable even after the file has been removed.
// Reads block, and check what they read: on a mismatch they note the damage and throw CorruptData.
class StoredSegment {
 public:
  // Where one section lies in the file.
  struct Extent {
    Section section;
    uint64_t offset = 0;
  };

  StoredSegment(std::shared_ptr<File> file, std::string file_name, uint64_t offset,
                SegmentHeader header, uint64_t study_id)
      : file_(std::move(file)),
        file_name_(std::move(file_name)),
        offset_(offset),
        header_(header),
        study_id_(study_id) {}

  const SegmentHeader& header() const { return header_; }
  const File& file() const { return *file_; }
  const SegmentLabel& label() const { return header_.label; }
  uint32_t sections() const { return header_.sections; }
  uint64_t bytes() const { return header_.total_bytes(); }
  const std::string& file_name() const { return file_name_; }
  uint64_t offset() const { return offset_; }
  bool damaged() const { return damaged_; }
  // Whether it is damaged, and a read of it has failed, so that the bytes may yet be there.
  bool unreadable() const { return damaged_ && read_has_failed_; }

  std::vector<Extent> extents() const;
  Buffer read(const Extent& extent) const;
  // Consecutive sections, with one read. They share their memory.
  std::vector<Buffer> read(std::span<const Extent> extents) const;
  Buffer read_whole() const;
  // Unchecked: whoever gathers all the parts verifies them.
  Buffer read_part(uint64_t offset, size_t bytes) const;
  // Reads all of it, a part at a time, and returns whether it is sound. Between the parts it gives
  // way to the urgent work of `yields_to`, if that is given.
  bool verify(Disk* yields_to = nullptr) const;
  // Verifies one that was unreadable, which is no longer damaged if it is sound now.
  void try_again() const;
  // Also for a reader that finds impossible contents behind a good checksum.
  void set_damaged() const {
    damaged_ = true;
    ++damage_reports_;
  }
  // Grows after any segment of this process has been found damaged, or sound after all.
  static uint64_t damage_reports() { return damage_reports_; }

 private:
  template <class Read>
  auto noting_damage(Read read) const;
  // `start` is the first bytes of the segment, at least as far as the end of its table.
  std::vector<Extent> extents_in(ByteView start) const;

  std::shared_ptr<File> file_;
  std::string file_name_;
  uint64_t offset_;
  SegmentHeader header_;
  uint64_t study_id_;
  mutable std::atomic<bool> damaged_ = false;
  mutable std::atomic<bool> read_has_failed_ = false;
  static inline std::atomic<uint64_t> damage_reports_ = 0;
};

using SegmentPtr = std::shared_ptr<const StoredSegment>;

}  // namespace quorra::rank
