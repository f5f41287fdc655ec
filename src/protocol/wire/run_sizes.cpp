#include "protocol/wire/run_sizes.h"

#include "protocol/wire/parts.h"
#include "study/staged_runs.h"

namespace quorra::protocol {

RunSizes::RunSizes(const study::Layout& layout) {
  for (const study::Field& field : layout.fields)
    bookkeeping_ += field.error ? study::kBookkeepingOfPart * field.steps : 0;
  const PartFormats formats(layout);
  for (ShardId shard = 0; shard < layout.shards(); ++shard) {
    const study::ShardRange one{shard, shard + 1};
    shards_.push_back({uncoded_bytes(layout, one), formats.most_code_bytes(one)});
    most_of_any_ = std::max(most_of_any_, most_room(shard));
  }
}

uint64_t RunSizes::most_codes(ShardId shard, const wire::OpenStream& opening) const {
  const size_t index = shard - opening.shards.first;
  const bool is_given = opening.shards.contains(shard) && index < opening.most_code_bytes.size();
  return std::min(most_codes(shard), is_given ? opening.most_code_bytes[index] : UINT64_MAX);
}

uint64_t RunSizes::room(ShardId shard, uint64_t code_bytes) const {
  return shards_[shard].uncoded + std::min(code_bytes + bookkeeping_, most_codes(shard));
}

}  // namespace quorra::protocol
