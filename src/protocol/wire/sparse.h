// A sparse part (parts.h) leaves out the repeats of dry or otherwise constant cells. It is always
// shorter than its values.
//
// A sparse part takes the cells in groups of 64, and has these, in order:
//
// 1. A byte for each whole group, padded to a multiple of 8: 0 if the group is dense, 1 if
//    constant, and 2 if mixed.
// 2. A 64-bit mask for each mixed group, of the cells that differ from its common value.
// 3. For each group: its 64 values; or its one value; or its common value and then those of the
//    cells in its mask.
// 4. The values of the cells that are left over.
#pragma once

#include "platform/base/bytes.h"

namespace quorra::protocol {

// In all of these, `width` is the size of a value, 4 or 8, and the bytes are aligned to it.

// Judged from a small sample, so that values which never repeat are hardly read.
bool seems_sparse(ByteView values, size_t width);
// Returns the part: in `scratch` if it is sparse, and otherwise `values` themselves.
ByteView make_sparse(ByteView values, size_t width, Bytes& scratch);

// Throws CorruptData unless this is a sparse part for so many cells.
void check_sparse(ByteView part, size_t cells, size_t width);
// Returns the values of a checked sparse part, in `scratch`.
const std::byte* expand_sparse(ByteView part, size_t cells, size_t width, Bytes& scratch);

}  // namespace quorra::protocol
