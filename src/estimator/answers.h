// Checks questions, and shapes their answers from a sketch's readings and the kept series.
#pragma once

#include "estimator/kept_series.h"
#include "estimator/sketch.h"

namespace quorra::estimator {

// As Estimator::answer(), for a state in which no round is due.
template <class Real>
std::vector<size_t> answer_from(const EstimatorSpec& spec, const Sketch<Real>& sketch,
                                const KeptCells& kept, const Slab& slab, const SlabState& state,
                                std::span<const Question> questions, Bytes& out);

}  // namespace quorra::estimator
