// The part of an estimator that differs between kinds: a fixed number of bytes for each series.
// Estimator adds the kept series, checks its callers and shapes the answers.
#pragma once

#include <algorithm>
#include <array>
#include <memory>
#include <span>

#include "estimator/code_stream.h"
#include "estimator/statistic_plan.h"

namespace quorra::estimator {

// One statistic of one tile, indexed by Plane and then by cell.
template <class Real>
using TileReading = std::array<std::array<Real, kTileCells>, kPlanes>;

constexpr uint32_t tiles_in(const Slab& slab) { return (slab.cells + kTileCells - 1) / kTileCells; }

// The next runs, and the tiles that they change. `before` is null before the first run.
struct Advance {
  Slab slab;
  uint32_t runs_before = 0;
  uint32_t runs = 0;
  const std::byte* before = nullptr;
  std::byte* after = nullptr;

  CodeShape code_shape(const auto& model) const {
    const uint32_t warm_runs = std::max(model.warm_up(), runs_before) - runs_before;
    return {tiles_in(slab), runs, std::min(runs, warm_runs), model.codes()};
  }
};

// A tile is laid out as [word][cell]. Cells beyond the end of the slab see zero in every run.
template <class Real>
class Sketch {
 public:
  virtual ~Sketch() = default;

  virtual uint32_t max_runs() const = 0;
  virtual size_t bytes_per_series() const = 0;

  virtual void fold(const Advance& advance, const std::byte* const* values, Bytes& codes) const = 0;
  virtual void replay(const Advance& advance, std::span<const CodedBatch> batches) const = 0;

  // Fills one reading for each plan. `runs` is at least 1.
  virtual void read(const std::byte* tile, uint32_t runs,
                    std::span<const StatisticPlan<Real>> plans,
                    TileReading<Real>* readings) const = 0;
};

// Works on one series at a time.
template <class Real>
std::unique_ptr<const Sketch<Real>> make_scalar_sketch(const EstimatorSpec& spec);

// The same bits, from the processor's widest vectors.
template <class Real>
std::unique_ptr<const Sketch<Real>> make_vector_sketch(const EstimatorSpec& spec);

}  // namespace quorra::estimator
