#pragma once

#include "rank/shard_arithmetic.h"

namespace quorra::rank {

// A field with `keep_values`. It archives every run's values (kept_values.h), and makes exact maps
// of them (exact_maps.h). It leaves all else to `summary`. `owner` must outlive the result.
std::unique_ptr<const FieldArithmetic> make_kept_field(
    const ShardArithmetic& owner, uint32_t field, std::unique_ptr<const FieldArithmetic> summary);

}  // namespace quorra::rank
