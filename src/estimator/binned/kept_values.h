// The exact values of a strip's gauges and sampled series. These throw as Summaries does.
#pragma once

#include "estimator/binned/later_runs.h"

namespace quorra::estimator::binned {

// A summary's `kept` (summary_bytes.h), with the later runs added. `dry` is the bytes of that
// value.
Bytes kept_values(const History& history, uint32_t step, const StripFormat& format, ByteView dry);

// Those of the cells in [first_cell, end_cell) of the mesh, with all of the history's runs.
std::vector<KeptSeries> kept_series(const History& history, uint32_t step,
                                    const StripFormat& format, ByteView dry, uint64_t first_cell,
                                    uint64_t end_cell);

}  // namespace quorra::estimator::binned
