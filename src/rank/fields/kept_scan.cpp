#include "rank/fields/kept_scan.h"

#include <numeric>

namespace quorra::rank {

KeptScan::KeptScan(const ShardArithmetic& arithmetic, const wire::Read& read,
                   std::span<const uint32_t> cells, std::span<const SegmentPtr> segments,
                   uint32_t first_run, uint32_t end_run)
    : shape_(arithmetic.layout(), read.shard),
      field_(shape_.fields[read.field]),
      end_run_(end_run) {
  series_.reserve(read.steps.size() * cells.size());
  for (uint32_t step = 0; step < read.steps.size(); ++step) {
    for (uint32_t cell = 0; cell < cells.size(); ++cell)
      series_.push_back({field_.number_of(read.steps[step], cells[cell]), step, cell});
  }
  if (series_.empty()) return;
  if (!std::ranges::is_sorted(series_, {}, &Series::number))
    std::ranges::sort(series_, {}, &Series::number);
  QUORRA_CHECK(std::ranges::max(cells) < field_.cells);
  rest_ = series_;
  std::vector<uint32_t> windows;
  for (const Series& series : series_) {
    const uint32_t window = field_.window_of(series.number);
    if (windows.empty() || windows.back() != window) windows.push_back(window);
  }
  std::vector<StoredBlock> blocks;
  uint32_t next = first_run;
  for (const SegmentPtr& segment : segments) {
    std::ranges::move(kept_blocks_in(*segment, arithmetic, shape_, next, end_run, windows),
                      std::back_inserter(blocks));
    next = segment->label().runs;
  }
  QUORRA_CHECK(next >= end_run);
  scan_ = WindowScan(std::move(blocks), std::move(windows), study::kScanBatchBytes);
}

std::span<const KeptScan::Series> KeptScan::next() {
  if (rest_.empty()) return {};
  const uint32_t window = field_.window_of(rest_[0].number);
  if (std::exchange(window_, window) != window) pieces_ = scan_.next();
  const uint64_t origin = rest_[0].number / kWindowSeries * kWindowSeries;
  before_.fill(0);
  slots_.clear();
  size_t count = 0;
  for (; count < rest_.size() && rest_[count].number < origin + kWindowSeries; ++count) {
    const size_t slot = rest_[count].slot();
    if (!std::exchange(before_[slot + 1], 1)) slots_.push_back(slot);
  }
  std::partial_sum(before_.begin(), before_.end(), before_.begin());
  return std::exchange(rest_, rest_.subspan(count)).first(count);
}

}  // namespace quorra::rank
