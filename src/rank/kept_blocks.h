// How kept values lie in the sections of records and archives
// (docs/internals/formats.md#kept-values).
//
// A section is a block, which has the wet values of its own run and of the runs whose empty
// sections follow it. A section that is exactly as large as one run's values is from format 7 or 8,
// and has them all, by field, step and cell. A block of that size gains a zero byte.
//
// Each kept field's series in the shard, by step and then cell, are cut into windows of 1,024,
// which are numbered through the fields. A block has its directory's size (4 bytes) and checksum
// (8), the directory, and the windows. The directory is a count (4), and the number (4), size (4)
// and checksum (8) of each window that is not all dry.
//
// For each run that is wet in it, a window has the number of runs passed over, the size of the
// run's spans, and the spans. A span has twice the number of dry series before it, plus 1 if it is
// longer than one; its length, if so; and its values. These numbers are LEB128. A value is dry if
// it has the bits of the field's stored "never", or else of 0 if the field is a time, or else of
// its source's `missing`, which is 0 if there is none.
#pragma once

#include "rank/shard_arithmetic.h"
#include "study/kept_windows.h"

namespace quorra::rank {

using study::kWindowSeries;

// The windows of one shard, which are numbered through all its kept fields.
struct KeptShape {
  struct Field {
    uint32_t first_window = 0;
    uint64_t series = 0;        // numbered as [step][cell]; none unless it is kept
    uint64_t dense_offset = 0;  // of its first value, among all those of a run
    size_t width = 0;           // of a value
    double dry = 0;             // the value that is not stored; exact in the field's precision
  };

  KeptShape(const study::Layout& layout, ShardId shard);
  const Field& field_of(uint32_t window) const;

  std::vector<Field> fields;
  uint32_t windows = 0;
  uint64_t dense_bytes = 0;  // of one run
};

// Reads the parts of a window. Throws CorruptData.
class WindowCursor {
 public:
  explicit WindowCursor(ByteView bytes) : rest_(bytes) {}

  bool ended() const { return rest_.empty(); }
  ByteView take(size_t bytes) {
    if (bytes > rest_.size()) throw CorruptData("a window of kept values is cut short");
    return std::exchange(rest_, rest_.subspan(bytes)).first(bytes);
  }
  uint32_t number() {
    for (uint32_t value = 0, shift = 0; shift < 28; shift += 7) {
      const auto byte = std::to_integer<uint32_t>(take(1)[0]);
      value |= (byte & 127) << shift;
      if (byte < 128) return value;
    }
    throw CorruptData("a window of kept values has too long a number");
  }

 private:
  ByteView rest_;
};

// Calls visit(run, spans) for each of a block's `runs` that is wet somewhere in the window.
void for_each_wet_run(ByteView window, uint32_t runs, auto visit) {
  WindowCursor cursor(window);
  for (uint32_t run = 0; !cursor.ended(); ++run) {
    run += cursor.number();
    if (run >= runs) throw CorruptData("a window of kept values has too many runs");
    visit(run, cursor.take(cursor.number()));
  }
}

// Calls visit(first, end, values) for each span of wet series, counted from the window's first.
void for_each_wet_span(ByteView spans, size_t width, auto visit) {
  WindowCursor cursor(spans);
  for (uint32_t end = 0; !cursor.ended();) {
    const uint32_t head = cursor.number(), first = end + head / 2;
    end = first + (head % 2 ? cursor.number() : 1);
    if (end > kWindowSeries) throw CorruptData("a window of kept values has too many series");
    visit(first, end, cursor.take((end - first) * width).data());
  }
}

struct StoredBlock;

class BlockWriter {
 public:
  explicit BlockWriter(const KeptShape& shape) : shape_(shape), windows_(shape.windows) {}

  // All the window's values in the next run.
  void add_values(uint32_t window, ByteView values);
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

  void add_spans(uint32_t window, uint32_t run, ByteView spans);  // `run` is counted from runs_

  const KeptShape& shape_;
  std::vector<Window> windows_;
  Bytes spans_;
  uint32_t runs_ = 0;
  size_t bytes_ = 0;
};

// Where some windows of a block are. Reading blocks, and throws CorruptData having set the segment
// as damaged.
struct StoredBlock {
  // Those that have any of the manifest's places from `first` to `end`, of which the segment must
  // have the first. `wanted` are ascending windows.
  static std::vector<StoredBlock> in(const StoredSegment& segment,
                                     const ShardArithmetic& arithmetic, const KeptShape& shape,
                                     uint32_t first, uint32_t end,
                                     std::span<const uint32_t> wanted);
  // The contents of windows[first] and those after it, up to windows[end].
  std::vector<Buffer> read(const KeptShape& shape, size_t first, size_t end) const;

  const StoredSegment* segment = nullptr;
  uint32_t first_run = 0;  // a place in the manifest
  uint32_t runs = 1;
  uint32_t first_wanted = 0;      // archives may overlap, so its earlier runs may be in another too
  bool dense = false;             // as formats 7 and 8 stored each run
  std::vector<uint32_t> windows;  // those wanted, unless they are dry throughout
  std::vector<StoredSegment::Extent> extents;  // of each
};

// The place in the manifest of the first run whose kept values a record or an archive has.
uint32_t first_kept_run(const StoredSegment& segment, const ShardArithmetic& arithmetic);

// Does some work on a segment's contents, and sets it as damaged if that throws CorruptData.
void blaming(const StoredSegment& segment, auto work) try { work(); } catch (const CorruptData&) {
  segment.set_damaged();
  throw;
}

}  // namespace quorra::rank
