// How kept values lie in the sections of records and archives
// (docs/internals/formats.md#kept-values).
//
// A section is a block (window_blocks.h), which has the wet values of its own run and of the runs
// whose empty sections follow it. A section that is exactly as large as one run's values is from
// format 7 or 8, and has them all, by field, step and cell. A block of that size gains a zero byte.
//
// Each kept field's series in the shard, by step and then cell, are cut into windows of 1,024,
// which are numbered through the fields. A run's entry in a window is its spans. A span has twice
// the number of dry series before it, plus 1 if it is longer than one; its length, if so; and its
// values. These numbers are LEB128. A value is dry if it has the bits of the field's stored
// "never", or else of 0 if the field is a time, or else of its source's `missing`, which is 0 if
// there is none.
//
// A binned field keeps its codes instead. It has a window for each chain and strip, in that order,
// whose entries are those of binned_files.h.
#pragma once

#include "rank/fields/window_blocks.h"
#include "rank/shard_arithmetic.h"
#include "study/kept_windows.h"

namespace quorra::rank {

using study::kWindowSeries;

// The windows of one shard, which are numbered through all its kept fields.
struct KeptShape {
  struct Field {
    uint32_t first_window = 0;
    uint64_t series = 0;        // none unless it is kept
    uint64_t dense_offset = 0;  // of its first value, among all those of a run
    size_t width = 0;           // of a value
    double dry = 0;             // the value that is not stored; exact in the field's precision
    uint32_t cells = 0;         // in the shard
    uint32_t strips = 0;        // 0 unless it keeps codes

    // Series are read in rows of kWindowSeries. A window of values is one row, and a window of
    // codes has a row for each step of its chain. This gives a series' place among all the rows'.
    uint64_t number_of(uint32_t step, uint32_t cell) const;
    uint32_t window_of(uint64_t number) const;
  };

  KeptShape(const study::Layout& layout, ShardId shard);
  const Field& field_of(uint32_t window) const;

  std::vector<Field> fields;
  uint32_t windows = 0;
  uint64_t dense_bytes = 0;  // of one run
};

// Calls visit(first, end, values) for each span of wet series, counted from the window's first.
void for_each_wet_span(ByteView spans, size_t width, auto visit) {
  Leb128Cursor cursor(spans);
  for (uint32_t end = 0; !cursor.ended();) {
    const uint32_t head = cursor.number(), first = end + head / 2;
    end = first + (head % 2 ? cursor.number() : 1);
    if (end > kWindowSeries) throw CorruptData("a window of kept values has too many series");
    visit(first, end, cursor.take((end - first) * width).data());
  }
}

// The spans of all a window's values in one run, in `scratch`. Empty if they are all dry.
ByteView spans_of(const KeptShape::Field& field, ByteView values, Bytes& scratch);

// A block of kept values is ended once it has so many bytes.
constexpr size_t kKeptBlockBytes = 4 << 20;
// In place of block.finish().
void finish_kept_block(const KeptShape& shape, BlockWriter& block, Bytes& out);

// Those that have any of the manifest's places from `first` to `end`, of which the segment must
// have the first. `wanted` are ascending windows. `shape` must outlive the result. Blocks, and
// throws CorruptData having set the segment as damaged.
std::vector<StoredBlock> kept_blocks_in(const StoredSegment& segment,
                                        const ShardArithmetic& arithmetic, const KeptShape& shape,
                                        uint32_t first, uint32_t end,
                                        std::span<const uint32_t> wanted);

// The place in the manifest of the first run whose kept values a record or an archive has.
uint32_t first_kept_run(const StoredSegment& segment, const ShardArithmetic& arithmetic);

}  // namespace quorra::rank
