#pragma once

#include "estimator/binned/parts.h"
#include "estimator/binned/strip_codes.h"

namespace quorra::estimator::binned {

// For this processor. The scale and the kept cells must outlive the result.
std::unique_ptr<PartEncoder> make_encoder(const Scale<float>& scale, const KeptCells& kept,
                                          bool has_later_steps);
std::unique_ptr<PartEncoder> make_encoder(const Scale<double>& scale, const KeptCells& kept,
                                          bool has_later_steps);

}  // namespace quorra::estimator::binned
