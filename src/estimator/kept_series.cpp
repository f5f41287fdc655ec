#include "estimator/kept_series.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "estimator/sketch.h"

namespace quorra::estimator {

uint64_t most_gauges(const EstimatorSpec& spec, uint64_t cells) {
  const size_t series_bytes = make_sketch<float>(spec)->bytes_per_series();
  const double values = (0.01 - kSampleShare) * cells * series_bytes / sizeof(float);
  return std::max<uint64_t>(64, values / std::max(spec.planned_runs, 1u));
}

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
  const uint64_t end = slab.first_cell + slab.cells;
  std::vector<uint32_t> cells;
  for (uint64_t block = slab.first_cell / period_; block * period_ < end; ++block) {
    const uint64_t cell = sampled_in(block, slab.step);
    if (cell >= slab.first_cell && cell < end) cells.push_back(cell - slab.first_cell);
  }
  for (auto gauge = std::ranges::lower_bound(gauges_, slab.first_cell);
       gauge != gauges_.end() && *gauge < end; ++gauge) {
    cells.push_back(*gauge - slab.first_cell);
  }
  std::ranges::sort(cells);
  cells.erase(std::unique(cells.begin(), cells.end()), cells.end());
  return cells;
}

}  // namespace quorra::estimator
