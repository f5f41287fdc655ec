// A binned field with `keep_values` keeps each run's codes (kept_blocks.h).
#pragma once

#include "estimator/binned/run_decoder.h"
#include "rank/fields/kept_scan.h"

namespace quorra::rank {

// Adds the field's windows to the run that `block` is writing.
void keep_codes(const study::Field& field, const KeptShape::Field& shape, const RunValues& run,
                BlockWriter& block);

// One row of a scan, which is one strip at one step.
struct CodedRow {
  std::span<const KeptScan::Series> series;
  std::span<const uint16_t> cells;     // as KeptScan::slots()
  estimator::binned::History history;  // whose places are those in the manifest
  uint32_t step = 0;                   // counted from the chain's first
};

// Takes the scan, which is that of `read`, to its end. Each history has only the runs that are
// wanted. Blocks, and throws CorruptData having set the segment at fault as damaged.
void for_each_coded_row(const study::Layout& layout, const wire::Read& read, KeptScan& scan,
                        const std::function<bool(uint32_t run)>& is_wanted,
                        const std::function<void(const CodedRow&)>& visit);

// Calls visit(those of the row's series that are of one cell, the cell's wet values).
template <class Real>
void for_each_cell(const CodedRow& row, estimator::binned::RunDecoder<Real>& decoder, auto visit) {
  decoder.for_each_series(row.history, row.step, row.cells, [&](size_t index, auto values) {
    const auto same =
        std::ranges::equal_range(row.series, size_t{row.cells[index]}, {}, &KeptScan::Series::slot);
    visit(std::span(same), values);
  });
}

}  // namespace quorra::rank
