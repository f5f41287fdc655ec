#pragma once

#include <span>

#include "platform/base/bytes.h"

namespace quorra::experiment {

// Stages one run's values for one slab as 4-bit codes against the markers in `state`, the bracketed
// float32 state after the warm-up. Values beyond the extremes are staged whole as well. Takes only
// whole tiles, and leaves out the values that a watching marker would also want.
void classify(ByteView state, std::span<const float> values, Bytes& staged);

// How many of the slab's series have a marker in `after` that differs from the one in `before`.
size_t series_with_moved_markers(ByteView before, ByteView after, size_t cells);

}  // namespace quorra::experiment
