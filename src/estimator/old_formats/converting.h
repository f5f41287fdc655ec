// The estimator for a stated error. A new study is in packed tiles from its first run. One that
// format 7 or 8 stored is in slots, until the first run that RunSource::is_slotted() does not
// claim.
//
// Converting is part of folding that run, and its record says so by its form. So a replay converts
// at the same count, and nothing is written that a kill could leave half done.
#pragma once

#include "estimator/estimator.h"

namespace quorra::estimator::stated {

std::unique_ptr<const Estimator> converting(const EstimatorSpec& spec, Precision precision,
                                            std::unique_ptr<const Estimator> slotted,
                                            std::unique_ptr<const Estimator> packed);

}  // namespace quorra::estimator::stated
