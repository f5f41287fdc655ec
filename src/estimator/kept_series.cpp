#include "estimator/kept_series.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace quorra::estimator {

KeptCells::KeptCells(const EstimatorSpec& spec, Precision precision, size_t bytes_per_series)
    : seed_(spec.seed), gauges_(spec.gauges) {
  constexpr uint32_t kFewestRunsToPlanFor = 100;
  const double kept_bytes =
      std::max(spec.planned_runs, kFewestRunsToPlanFor) * double(value_bytes(precision));
  period_ = static_cast<uint64_t>(std::ceil(kept_bytes / (kSampleShare * bytes_per_series)));
  period_ = std::clamp<uint64_t>(spec.longest_period, 1, period_);
}

uint64_t KeptCells::sampled_in(uint64_t block, uint32_t step) const {
  const std::array<uint64_t, 2> place = {block, step};
  return block * period_ + checksum(std::as_bytes(std::span(place)), seed_) % period_;
}

bool KeptCells::is_sampled(uint64_t cell, uint32_t step) const {
  return cell == sampled_in(cell / period_, step);
}

std::vector<uint32_t> KeptCells::in(const Slab& slab) const {
  const uint64_t first = slab.first_cell, end = first + slab.layer(0).cells;
  const uint64_t first_block = first / period_;
  const uint32_t pitch = slab.start_of(1);
  const std::span gauges(std::ranges::lower_bound(gauges_, first),
                         std::ranges::lower_bound(gauges_, end));
  std::vector<uint32_t> cells;
  for (uint32_t start = 0; const uint32_t step :
                           slab.layer_steps.empty() ? std::span(&slab.step, 1) : slab.layer_steps) {
    for (uint64_t block = first_block; block * period_ < end; ++block) {
      const uint64_t cell = sampled_in(block, step);
      if (cell >= first && cell < end) cells.push_back(start + cell - first);
    }
    for (const uint64_t gauge : gauges) cells.push_back(start + gauge - first);
    start += pitch;
  }
  if (gauges.empty()) return cells;
  std::ranges::sort(cells);
  cells.erase(std::unique(cells.begin(), cells.end()), cells.end());
  return cells;
}

size_t KeptCells::most_in(const Slab& slab) const {
  const uint64_t first = slab.first_cell, end = first + slab.cells;
  const uint64_t gauges =
      std::ranges::lower_bound(gauges_, end) - std::ranges::lower_bound(gauges_, first);
  return std::min<uint64_t>(slab.cells, (end + period_ - 1) / period_ - first / period_ + gauges);
}

}  // namespace quorra::estimator
