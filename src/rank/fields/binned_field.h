#pragma once

#include "rank/shard_arithmetic.h"

namespace quorra::rank {

// A field with an error in its own units. The solver has already coded its values, so a record is a
// copy of what was sent, and nothing is resident. A checkpoint counts the log's codes into the last
// checkpoint's summaries, and an answer is made from both. `owner` must outlive the result.
std::unique_ptr<const FieldArithmetic> make_binned_field(const ShardArithmetic& owner,
                                                         uint32_t field);

}  // namespace quorra::rank
