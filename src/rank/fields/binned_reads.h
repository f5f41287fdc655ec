#pragma once

#include "estimator/binned/summaries.h"
#include "rank/shard_arithmetic.h"

namespace quorra::rank {

// Answers a read of a binned field from the sources' recipe, and from any watched strips that are
// newer than its checkpoint. It blocks and throws as FieldArithmetic::answer() does.
FieldAnswer answer_from_bins(const ShardArithmetic& arithmetic,
                             const estimator::binned::Summaries& summaries, const wire::Read& read,
                             const ReadSources& sources);

}  // namespace quorra::rank
