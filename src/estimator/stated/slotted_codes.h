// One run's codes for one slab in slots, as docs/internals/formats.md gives them.
#pragma once

#include <array>

#include "estimator/packed/wire.h"

namespace quorra::estimator::stated {

constexpr size_t kBlockCells = 512;
constexpr size_t blocks_in(size_t cells) { return (cells + kBlockCells - 1) / kBlockCells; }

// Those beyond a block's cells are 0.
using BlockCodes = std::array<uint32_t, kBlockCells>;

// Appends all of a block but its escaped values.
void write_codes(const BlockCodes& codes, size_t cells, Bytes& out);
// These two throw CorruptData. The first leaves `in` at the escaped values.
BlockCodes read_codes(packed::Cursor& in, size_t cells);
ByteView block_of(ByteView run, size_t block, size_t blocks);

}  // namespace quorra::estimator::stated
