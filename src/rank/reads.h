#pragma once

#include "protocol/wire/visitors.h"
#include "rank/shard.h"

namespace quorra {

// Answers a reader from exactly the state that it names: in memory, or rebuilt from the disk.
void answer_read(RankContext& context, Visitors& visitors, const Shards& shards, VisitorId reader,
                 wire::Read read);

}  // namespace quorra
