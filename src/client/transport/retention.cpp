#include "client/transport/retention.h"

#include <algorithm>
#include <cstring>

#include "protocol/wire/sparse.h"

namespace quorra::client {
namespace {

// Smaller slabs are cheaper to copy together than to send each in a frame (journal/many-steps.md).
constexpr size_t kOwnFrameFrom = 8 << 10;
// A frame of small slabs ends once its payload and its head have about this size.
constexpr size_t kGatheredBytes = 128 << 10;

}  // namespace

// The parts move up against each other, so that neighbours can still be sent as one piece.
void Retention::add(SlabValues slab) {
  thread_local Bytes scratch;
  const uint32_t field = layout_.field_of(slab.slab);
  const size_t width = estimator::value_bytes(layout_.fields[field].precision);
  std::vector<size_t> starts;
  if (protocol::seems_sparse(slab.values.view(), width)) {
    starts.reserve(block_.end - block_.first + 1);
    starts.push_back(0);
    ByteView rest = slab.values.view();
    for (ShardId shard = block_.first; shard < block_.end; ++shard) {
      const ByteView values =
          rest.first(layout_.place_of(field).cells_in({shard, shard + 1}) * width);
      rest = rest.subspan(values.size());
      const ByteView part = protocol::make_sparse(values, width, scratch);
      std::byte* const place = slab.values.data() + starts.back();
      if (!part.empty() && part.data() != place) std::memmove(place, part.data(), part.size());
      starts.push_back(starts.back() + part.size());
    }
  }
  bytes_ += slab.values.size();
  kept_.push_back(
      {std::move(slab), layout_.place_of(field).shard_cells * width, std::move(starts)});
}

size_t Retention::drop_oldest() {
  const size_t freed = kept_.front().values.size();
  bytes_ -= freed;
  kept_.pop_front();
  ++first_;
  return freed;
}

ByteView Retention::extent(const Kept& kept, study::ShardRange shards) const {
  const size_t start = start_of(kept, shards.first);
  return kept.values.view().subspan(start, start_of(kept, shards.end) - start);
}

Retention::Frame Retention::frame(uint32_t sequence, study::ShardRange shards) const {
  wire::Values head{shards, sequence};
  const auto first = kept_.begin() + (sequence - first_);
  auto end = first;
  size_t bytes = 0;
  while (end != kept_.end() && bytes + head.sizes.size() * sizeof(uint32_t) < kGatheredBytes) {
    const size_t size = extent(*end, shards).size();
    if (size >= kOwnFrameFrom && end != first) break;
    head.slabs.push_back(end->slab);
    for (ShardId shard = shards.first; shard < shards.end; ++shard)
      head.sizes.push_back(static_cast<uint32_t>(extent(*end, {shard, shard + 1}).size()));
    bytes = wire::Values::start_after(bytes) + size;
    ++end;
    if (size >= kOwnFrameFrom) break;
  }
  if (head.slabs.size() == 1)
    return {std::move(head), first->values.slice(start_of(*first, shards.first), bytes)};

  Buffer payload = Buffer::allocate(bytes);
  size_t filled = 0;
  for (auto kept = first; kept != end; ++kept) {
    const size_t start = wire::Values::start_after(filled);
    const ByteView parts = extent(*kept, shards);
    std::fill(payload.data() + filled, payload.data() + start, std::byte{});
    std::copy_n(parts.data(), parts.size(), payload.data() + start);
    filled = start + parts.size();
  }
  return {std::move(head), std::move(payload)};
}

}  // namespace quorra::client
