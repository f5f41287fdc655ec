#pragma once

#include "rank/shard_arithmetic.h"

namespace quorra::rank {

// A field whose estimator has a state in memory, against which each value is coded. `owner` must
// outlive the result.
std::unique_ptr<const FieldArithmetic> make_estimated_field(const ShardArithmetic& owner,
                                                            uint32_t field);

}  // namespace quorra::rank
