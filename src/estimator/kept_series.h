// Which series keep all of their values: the gauges, and a random sample on which the real error
// is measured.
#pragma once

#include <cstdint>
#include <vector>

#include "estimator/slab.h"
#include "estimator/spec.h"

namespace quorra::estimator {

// Of the estimator's state, once the planned runs are in. Gauges have the rest of 1%.
constexpr double kSampleShare = 0.0075;

// Small meshes, where memory is no concern, may have 64 gauges whatever share they take.
uint64_t most_gauges(const EstimatorSpec& spec, uint64_t cells);

class KeptCells {
 public:
  KeptCells(const EstimatorSpec& spec, Precision precision, size_t bytes_per_series);

  // Ascending, and counted from the slab's first cell.
  std::vector<uint32_t> in(const Slab& slab) const;

  // The most that those can be at any step, for a slab of one layer. It takes no time.
  size_t most_in(const Slab& slab) const;

  // Whether chance picked it. Gauges are chosen on purpose, so they cannot speak for a field.
  bool is_sampled(uint64_t cell, uint32_t step) const;
  uint64_t period() const { return period_; }

 private:
  uint64_t sampled_in(uint64_t block, uint32_t step) const;

  uint64_t seed_;
  uint64_t period_;  // at each step, one cell of every so many is sampled
  std::vector<uint64_t> gauges_;
};

}  // namespace quorra::estimator
