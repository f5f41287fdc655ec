#pragma once

#include "estimator/binned/summaries.h"
#include "rank/shard_arithmetic.h"

namespace quorra::rank {

// Answers a read of a binned field from the sources' recipe, and from any watched strips that are
// newer than its checkpoint. It blocks and throws as FieldArithmetic::answer() does.
FieldAnswer answer_from_bins(const ShardArithmetic& arithmetic,
                             const estimator::binned::Summaries& summaries, const wire::Read& read,
                             const ReadSources& sources);

// Whether it asks for few cells, or for one step of which little or none of the log must be read.
bool is_quick_from_bins(const ShardArithmetic& arithmetic, const wire::Read& read,
                        const ReadSources& sources);

}  // namespace quorra::rank
