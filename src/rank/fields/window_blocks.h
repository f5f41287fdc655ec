// A block holds some consecutive runs' data for one shard, sorted into numbered windows, so that a
// reader of a few series reads and checks only their windows. It is the contents of one section.
//
// A block has its directory's size (4 bytes) and checksum (8), the directory, and the windows. The
// directory is a count (4), and the number (4), size (4) and checksum (8) of each window that is
// not empty. The segment's table has a checksum of the first 12 bytes, which ties it to its place.
//
// For each run that has an entry in it, a window has the number of runs passed over, the size of
// the entry, and the entry. Both numbers are LEB128. A run that is dry in a window has no entry.
//
// What reads a segment here blocks, and throws CorruptData having set that segment as damaged.
#pragma once

#include <functional>

#include "platform/base/leb128.h"
#include "rank/store/stored_segment.h"

namespace quorra::rank {

// Appends a run's entry to a window.
void put_entry(uint32_t runs_passed_over, ByteView entry, Bytes& out);

// Appends a block with these windows, which ascend. The caller appends the contents of each, when
// it is given that window's index in the list.
void append_block(std::span<const uint32_t> windows, Bytes& out,
                  const std::function<void(size_t index)>& append_window);

// Calls visit(run, entry) for each of a block's `runs` that is wet somewhere in the window.
void for_each_wet_run(ByteView window, uint32_t runs, auto visit) {
  Leb128Cursor cursor(window);
  for (uint32_t run = 0; !cursor.ended(); ++run) {
    run += cursor.number();
    if (run >= runs) throw CorruptData("a window has too many runs");
    visit(run, cursor.take(cursor.number()));
  }
}

// Where some windows of a block are.
struct StoredBlock {
  // Says that list() will be called, so that the disk can seek many blocks at once.
  static void expect_directory(const StoredSegment& segment, const StoredSegment::Extent& whole,
                               uint32_t most_windows);
  // Finds those of `wanted`, which ascend, in the directory of the block at `whole`.
  void list(const StoredSegment::Extent& whole, uint32_t most_windows,
            std::span<const uint32_t> wanted);
  // As StoredSegment::read_later(), for some of its extents.
  StoredSegment::Later read_later(std::span<const StoredSegment::Extent> some) const;

  const StoredSegment* segment = nullptr;
  uint32_t first_run = 0;  // a place in the manifest
  uint32_t runs = 1;
  uint32_t first_wanted = 0;      // archives may overlap, so its earlier runs may be in another too
  std::vector<uint32_t> windows;  // those wanted, unless they are empty
  std::vector<StoredSegment::Extent> extents;  // of each
  // If all of its bytes are put here before list(), then nothing more is read.
  Buffer held;
  uint64_t start = 0;  // of the block, in its segment
  // Set only if the extents hold an older format, which it turns into a window.
  std::function<Buffer(uint32_t window, ByteView stored)> convert;
};

class BlockWriter {
 public:
  explicit BlockWriter(uint32_t windows) : windows_(windows) {}

  // The next run's entry in a window. An empty one is left out.
  void add(uint32_t window, ByteView entry) { add(window, 0, entry); }
  void end_run() { ++runs_; }
  // Reads it, and adds its runs.
  void add_block(const StoredBlock& block);

  uint32_t runs() const { return runs_; }
  size_t bytes() const { return bytes_; }
  // Appends the block to `out`, and begins another.
  void finish(Bytes& out);

 private:
  struct Window {
    Bytes bytes;
    uint32_t next_run = 0;
  };

  void add(uint32_t window, uint32_t run, ByteView entry);  // `run` is counted from runs_

  std::vector<Window> windows_;
  uint32_t runs_ = 0;
  size_t bytes_ = 0;
};

// One pass over some windows of several blocks. It holds about `batch_bytes` of them, or one window
// of all the blocks if that is more.
class WindowScan {
 public:
  // One block's part of a window.
  struct Piece {
    const StoredBlock* block;
    ByteView contents;
    uint64_t checksum;  // of what is stored
  };

  WindowScan() = default;
  // `windows` ascend, and are those that the blocks were asked to list.
  WindowScan(std::vector<StoredBlock> blocks, std::vector<uint32_t> windows, uint64_t batch_bytes);

  // The pieces of the next window, in the order of the blocks. They last until the next call.
  // Each is also given to any `visit` as soon as it has been checked, while it is in the cache.
  std::span<const Piece> next(const std::function<void(const Piece&)>& visit = nullptr);

 private:
  void read_batch();

  std::vector<StoredBlock> blocks_;
  std::vector<uint32_t> windows_;
  std::vector<uint64_t> bytes_;  // of each, in all the blocks
  uint64_t batch_bytes_ = 0;
  size_t next_ = 0, batch_start_ = 0;       // in windows_
  std::vector<std::vector<Piece>> pieces_;  // of each window of the batch
  std::vector<Buffer> memory_;              // that they lie in
};

// Does some work on a segment's contents, and sets it as damaged if that throws CorruptData.
void blaming(const StoredSegment& segment, auto work) try { work(); } catch (const CorruptData&) {
  segment.set_damaged();
  throw;
}

}  // namespace quorra::rank
