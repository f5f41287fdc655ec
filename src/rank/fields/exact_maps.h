// The percentiles, extremes and exceedances of a field with `keep_values` come from those values,
// and not from its estimator (journal/exact-maps.md). With weights, so do all its other maps. If
// the field keeps codes, then only its weighted maps do, and they are exact to within its bins.
#pragma once

#include "rank/shard_arithmetic.h"

namespace quorra::rank {

// Whether a read asks for any such map, and whether it asks for nothing else.
bool has_exact_maps(const wire::Read& read);
bool has_only_exact_maps(const wire::Read& read);

// A read that the field's summary can answer, with an answer of the same shape.
wire::Read for_summary(wire::Read read);

// Overwrites those maps in `answer`, which the summary gave to that from any state. `segments`
// have the runs of the read's `manifest`. Blocks, and throws as KeptScan does.
void make_maps_exact(const ShardArithmetic& arithmetic, const wire::Read& read,
                     std::span<const SegmentPtr> segments, std::span<const RunId> manifest,
                     MutableBytes answer);

}  // namespace quorra::rank
