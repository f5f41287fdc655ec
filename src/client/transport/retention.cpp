#include "client/transport/retention.h"

#include <cstring>

#include "protocol/wire/sparse.h"

namespace quorra::client {

// The parts move up against each other, so that neighbours can still be sent as one piece.
void Retention::add(SlabValues slab) {
  thread_local Bytes scratch;
  const size_t width = layout_.value_bytes_of(slab.slab);
  const bool sparse = protocol::seems_sparse(slab.values.view(), width);
  std::vector<size_t> starts{0};
  ByteView rest = slab.values.view();
  for (ShardId shard = block_.first; shard < block_.end; ++shard) {
    const ByteView values = rest.first(layout_.slab(shard, slab.slab).cells * width);
    rest = rest.subspan(values.size());
    const ByteView part = sparse ? protocol::make_sparse(values, width, scratch) : values;
    std::byte* const place = slab.values.data() + starts.back();
    if (!part.empty() && part.data() != place) std::memmove(place, part.data(), part.size());
    starts.push_back(starts.back() + part.size());
  }
  bytes_ += slab.values.size();
  kept_.push_back({std::move(slab), std::move(starts)});
}

size_t Retention::drop_oldest() {
  const size_t freed = kept_.front().values.size();
  bytes_ -= freed;
  kept_.pop_front();
  ++first_;
  return freed;
}

Buffer Retention::parts(uint32_t sequence, study::ShardRange shards) const {
  const Kept& kept = kept_[sequence - first_];
  const size_t start = kept.starts[shards.first - block_.first];
  return kept.values.slice(start, kept.starts[shards.end - block_.first] - start);
}

wire::Values Retention::describe(uint32_t sequence, study::ShardRange shards) const {
  const Kept& kept = kept_[sequence - first_];
  wire::Values values{shards, sequence, kept.slab};
  for (size_t i = shards.first - block_.first; i < shards.end - block_.first; ++i) {
    values.sizes.push_back(static_cast<uint32_t>(kept.starts[i + 1] - kept.starts[i]));
  }
  return values;
}

}  // namespace quorra::client
