#include "rank/kept_scan.h"

#include <numeric>

namespace quorra::rank {

KeptScan::KeptScan(const ShardArithmetic& arithmetic, const wire::Read& read,
                   std::span<const uint32_t> cells, std::span<const SegmentPtr> segments,
                   uint32_t first_run, uint32_t end_run)
    : shape_(arithmetic.layout(), read.shard),
      field_(shape_.fields[read.field]),
      end_run_(end_run) {
  const uint64_t in_step = field_.series / arithmetic.layout().fields[read.field].steps;
  series_.reserve(read.steps.size() * cells.size());
  for (uint32_t step = 0; step < read.steps.size(); ++step) {
    for (uint32_t cell = 0; cell < cells.size(); ++cell)
      series_.push_back({read.steps[step] * in_step + cells[cell], step, cell});
  }
  if (series_.empty()) return;
  if (!std::ranges::is_sorted(series_, {}, &Series::number))
    std::ranges::sort(series_, {}, &Series::number);
  QUORRA_CHECK(series_.back().number < field_.series);
  rest_ = series_;
  for (const Series& series : series_) {
    const auto window = static_cast<uint32_t>(field_.first_window + series.number / kWindowSeries);
    if (windows_.empty() || windows_.back() != window) windows_.push_back(window);
  }
  bytes_.resize(windows_.size());
  uint32_t next = first_run;
  for (const SegmentPtr& segment : segments) {
    for (StoredBlock& block :
         StoredBlock::in(*segment, arithmetic, shape_, next, end_run, windows_)) {
      for (size_t i = 0; i < block.windows.size(); ++i)
        bytes_[place_of(block.windows[i])] += block.extents[i].section.bytes;
      blocks_.push_back(std::move(block));
    }
    next = segment->label().runs;
  }
  QUORRA_CHECK(next >= end_run);
}

size_t KeptScan::place_of(uint32_t window) const {
  return std::ranges::lower_bound(windows_, window) - windows_.begin();
}

void KeptScan::read_batch() {
  size_t end = current_ + 1;
  for (uint64_t bytes = bytes_[current_]; end < windows_.size(); ++end) {
    bytes += bytes_[end];
    if (bytes > study::kScanBatchBytes) break;
  }
  batch_start_ = current_;
  pieces_.assign(end - current_, {});
  for (const StoredBlock& block : blocks_) {
    const auto& own = block.windows;
    size_t i = std::ranges::lower_bound(own, windows_[current_]) - own.begin();
    const size_t last = std::ranges::upper_bound(own, windows_[end - 1]) - own.begin();
    for (Buffer& contents : block.read(shape_, i, last))
      pieces_[place_of(own[i++]) - batch_start_].push_back({&block, std::move(contents)});
  }
}

std::span<const KeptScan::Series> KeptScan::next() {
  if (rest_.empty()) return {};
  current_ = begun_++;
  if (current_ == batch_start_ + pieces_.size()) read_batch();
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
