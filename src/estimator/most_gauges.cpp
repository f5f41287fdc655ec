// This is apart from KeptCells, which the solver's library links, because it needs the sketches.
#include <algorithm>

#include "estimator/kept_series.h"
#include "estimator/sketch.h"
#include "estimator/stated/promise.h"

namespace quorra::estimator {

uint64_t most_gauges(const EstimatorSpec& spec, uint64_t cells) {
  const size_t series_bytes = spec.kind == EstimatorKind::kStated
                                  ? stated::Promise(spec).slotted_bytes(sizeof(float))
                                  : make_tiled_sketch<float>(spec)->bytes_per_series();
  const double values = (0.01 - kSampleShare) * cells * series_bytes / sizeof(float);
  return std::max<uint64_t>(64, values / std::max(spec.planned_runs, 1u));
}

}  // namespace quorra::estimator
