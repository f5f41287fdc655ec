// How a batch of runs is written in the log, for one slab: for each tile and each run, sixteen
// codes and the values that escaped (see observation.h). docs/internals/formats.md has the bytes.
#pragma once

#include <array>
#include <span>

#include "estimator/estimator.h"

namespace quorra::estimator {

// One run's codes for one tile.
using CodeRow = std::array<uint8_t, kTileCells>;

// Which rows exist. Every tile has `runs` of them; the first `warm_runs` have no codes.
struct CodeShape {
  uint32_t tiles;
  uint32_t runs;
  uint32_t warm_runs;
  uint32_t distinct_codes;  // at most 256
};

// Reuses its thread's memory, so only one may exist at a time on each thread.
template <class Real>
class CodeWriter {
 public:
  explicit CodeWriter(const CodeShape& shape);

  // For each tile in turn: its escapes in the order of their runs, then its rows, one for each run.
  // `lanes` has a bit for each escaped cell, and `values` are the tile's in that run.
  void add_escapes(uint32_t run, uint32_t lanes, const std::byte* values);
  void add_rows(const CodeRow* rows);

  void finish(Bytes& out);

 private:
  CodeShape shape_;
  uint64_t first_row_ = 0;  // of this tile
  uint64_t last_escape_row_ = 0;
  std::vector<uint64_t>& nibbles_;
  size_t nibble_words_ = 0;
  Bytes& escapes_;
  size_t escape_bytes_ = 0;
};

// Reads consecutive batches as if they were one, of the given shape. Throws CorruptBatch on bytes
// that no CodeWriter can have written. Like a writer, it reuses its thread's memory.
template <class Real>
class CodeReader {
 public:
  using TileValues = std::array<Real, kTileCells>;

  CodeReader(const CodeShape& shape, std::span<const CodedBatch> batches);

  // Fills one row for each run, and says whether any value escaped. Of `escaped_lanes` and
  // `values`, only the entries for escapes are written.
  bool next_tile(CodeRow* rows, uint16_t* escaped_lanes, TileValues* values);

  void finish() const;

 private:
  // One batch, and how far it has been read.
  struct Part {
    CodeShape shape;
    uint32_t first_run;
    const uint64_t* nibbles;
    ByteView escapes;
    uint64_t escape_row = 0;
    uint16_t escape_lanes = 0;  // 0 after the last

    void find_next_escape();
    void read_rows(uint64_t tile, CodeRow* rows) const;
    bool read_escapes(uint64_t tile, uint16_t* escaped_lanes, TileValues* values);
  };

  std::vector<Part> parts_;
  uint64_t tile_ = 0;
};

}  // namespace quorra::estimator
