// The stated error as formats 7 and 8 stored it: in slots, with a whole key and word for each
// marker. This is slow, scalar code, which serves a stored study until its next run is counted.
#pragma once

#include "estimator/packed/packed.h"

namespace quorra::estimator::stated {

// Its reader needs a state without a backlog, and it classifies nothing ahead.
template <class Real>
std::unique_ptr<const Sketch<Real>> make_slotted_sketch(const EstimatorSpec& spec);

// What the packed sketch can go on from, given what that one has settled or checked. It needs no
// values, and the promise carries on. Later answers depend on the run count at which this was done.
template <class Real>
Settled to_packed(const EstimatorSpec& spec, const Slab& slab, const Settled& slotted);

}  // namespace quorra::estimator::stated
