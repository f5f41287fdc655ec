// Stores words of sixteen 4-bit codes, in less room where neighbouring cells have similar codes.
#pragma once

#include <cstdint>
#include <span>

#include "platform/base/bytes.h"

namespace quorra::estimator {

// Appends to `out`.
void pack_nibbles(std::span<const uint64_t> words, Bytes& out);

// Fills `words` from the start of `bytes`, and returns the rest. Throws CorruptData.
ByteView unpack_nibbles(ByteView bytes, std::span<uint64_t> words);

}  // namespace quorra::estimator
