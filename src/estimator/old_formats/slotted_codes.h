// One run's codes for one slab in slots, which is how formats 7 and 8 hold a stated error. These
// are the bytes of the slab's state and coded runs. docs/internals/formats.md says what surrounds
// them.
//
// In slots, a series has as many markers as it needs, and they lie together. A number has 2 bytes
// and a marker's word has 4, or twice that if a declared run count is above 12,000. In the warm-up
// there are no keys or counts, and every value but zero is a waiting escape. The state has these
// parts:
//
// - Keys: Each series' number of markers, then zeros up to the size of a key, and then each series'
//   keys. A copy of a key asks for the values in the gap above it.
// - Counts: A word for each key. `Counts`, in stated/markers.h, has its bits.
// - Waiting escapes: For each series that has any: its cell, their count, and their keys in the
//   manifest's order. All have the size of a key.
//
// A value's code is twice the number of keys below it, plus 1 if it equals the next key. An
// escape's code is 0, and in the warm-up a zero's is 1. The rest of a coded run is where each block
// ends (4 bytes each), and then the blocks. A block is 8 groups of 64 cells, and has:
//
// 1. A byte with the number of planes, which are the bits of the codes above the lowest; plus 32
//    for nibbles; plus 64, 128 or 192 if ties follow.
// 2. Nibbles, if no group has only zeros in any of the lowest four planes. Byte i of 256 has those
//    bits of cell i, and above them those of cell i + 256.
// 3. Each other plane: a byte with a bit for each group in which it is not all zeros, and 8 bytes
//    for each of those.
// 4. The ties, which are the lowest bits. With 128 they are 64 plain bytes. With 64, the codes
//    under 2 are expected to tie, and with 192 all are. The exceptions follow: a byte with a bit
//    for each group that has any; then for each of those, a byte with a bit for each of its 8 bytes
//    that is not zero, followed by those bytes.
// 5. The escaped values, in the order of their cells.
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
