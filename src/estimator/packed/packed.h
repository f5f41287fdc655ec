// The stated error in packed tiles. It keeps the promise of stated/promise.h. To learn it, begin
// with series-inl.h, and then classifier-inl.h.
#pragma once

#include "estimator/sketch.h"

namespace quorra::estimator::packed {

// At least `up_to` of a series' values are at or below the key, and at most `below` are below it.
struct PlainMarker {
  int64_t key, up_to, below;
  bool operator==(const PlainMarker&) const = default;
};
// Ascending, from the minimum to the maximum, with a marker at every escape.
using PlainSeries = std::vector<PlainMarker>;

template <class Real>
class PackedSketch : public Sketch<Real> {
 public:
  // Every cell's markers. The state has at least one run, and is not at the end of a block unless
  // it has been settled.
  virtual std::vector<PlainSeries> markers(const SketchState& state) const = 0;
  // The reverse, for series of so many runs in which no gap is beyond its limit. It holds a round,
  // and leaves `kept` to its caller.
  virtual Settled adopt(const Slab& slab, uint32_t runs,
                        const std::function<PlainSeries(size_t cell)>& series) const = 0;
};

// The spec states an error. It uses the processor's widest vectors.
template <class Real>
std::unique_ptr<const PackedSketch<Real>> make_sketch(const EstimatorSpec& spec);

}  // namespace quorra::estimator::packed
