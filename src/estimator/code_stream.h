// The log's form of a batch of runs for one slab: for each tile and each run, sixteen codes and
// the values that escaped. docs/formats.md has the bytes.
#pragma once

#include <array>
#include <span>

#include "estimator/estimator.h"

namespace quorra {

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

// Throws CorruptData on bytes that no CodeWriter of this shape can have written.
template <class Real>
class CodeReader {
 public:
  CodeReader(const CodeShape& shape, ByteView bytes);

  // Fills one entry for each run. Of `values`, only the escaped cells are written.
  void next_tile(CodeRow* rows, uint16_t* escaped_lanes, std::array<Real, kTileCells>* values);

  void finish() const;

 private:
  void find_next_escape();

  CodeShape shape_;
  uint64_t first_row_ = 0;
  uint64_t escape_row_ = 0;
  uint16_t escape_lanes_ = 0;  // 0 after the last
  std::vector<uint64_t>& nibbles_;
  size_t nibble_words_ = 0;
  ByteView escapes_;
};

}  // namespace quorra
