#pragma once

#include "platform/base/codec.h"
#include "platform/env/disk.h"
#include "study/ids.h"

namespace quorra::client {

// A sender's block of one slab, as a part for each shard (protocol/wire/parts.h). It is in memory,
// or else in a file: that of a spill, or of a save. A file has only the parts, end to end.
struct KeptSlab {
  SlabIndex slab = 0;
  uint32_t parts = 0;
  uint64_t held_bytes = 0;  // in memory: those of its values, even if sparse; or of its codes
  uint64_t part_bytes = 0;  // of a dense part, unless the place ends in it or before it
  // Of each part, and the end of the last. Empty if all are dense.
  std::vector<uint64_t> starts;
  uint64_t offset = 0;              // in `file`
  std::vector<uint64_t> checksums;  // of each part in `file`
  QUORRA_FIELDS(slab, parts, held_bytes, part_bytes, starts, offset, checksums)
  Buffer values;  // empty if there is a `file`
  std::shared_ptr<File> file;
  uint64_t of_checksums = 0;  // their own checksum, in their place, for a small slab of a spill

  size_t start_of(size_t part) const {
    return starts.empty() ? std::min(part * part_bytes, held_bytes) : starts[part];
  }
  // Copies the parts from `first` up to `end`. From a file it blocks, and throws CorruptData or
  // DiskError rather than give other bytes than were written.
  void copy(size_t first, size_t end, std::byte* out) const;
};

// Appends them to `file`, which they then refer to. Blocks. If it throws, they are of no more use.
void move_to_file(std::span<KeptSlab> slabs, const std::shared_ptr<File>& file);

// About what a slab takes besides its values, until it is spilled.
constexpr uint64_t kRecordBytes = 512;
// About as much as one write should have.
constexpr size_t kBytesPerWrite = 8 << 20;

}  // namespace quorra::client
