#include "client/transport/retention.h"

#include <algorithm>
#include <cstring>
#include <utility>

#include "protocol/wire/sparse.h"

namespace quorra::client {
namespace {

// Smaller slabs are cheaper to copy together than to send each in a frame (journal/many-steps.md).
constexpr size_t kOwnFrameFrom = 8 << 10;
// A frame of small slabs ends once its payload and its head have about this size.
constexpr size_t kGatheredBytes = 128 << 10;
// A run's slabs lie one after another, and another core wrote them.
constexpr size_t kSlabsAhead = 8;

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

Retention::Frame Retention::frame(uint32_t sequence, study::ShardRange shards) const {
  wire::Values head{shards, sequence};
  const auto list = [&](const Kept& kept) {
    head.slabs.push_back(kept.slab);
    size_t start = start_of(kept, shards.first);
    for (ShardId shard = shards.first; shard < shards.end; ++shard) {
      const size_t end = start_of(kept, shard + 1);
      head.sizes.push_back(static_cast<uint32_t>(end - std::exchange(start, end)));
    }
  };
  auto kept = kept_.begin() + (sequence - first_);
  if (const size_t size = extent(*kept, shards).size();
      size >= kOwnFrameFrom || kept + 1 == kept_.end()) {
    list(*kept);
    return {std::move(head), kept->values.slice(start_of(*kept, shards.first), size)};
  }

  thread_local Bytes room(kGatheredBytes + kOwnFrameFrom);
  std::byte* const out = room.data();
  size_t filled = 0;
  for (; kept != kept_.end() && filled + head.sizes.size() * sizeof(uint32_t) < kGatheredBytes;
       ++kept) {
    const ByteView parts = extent(*kept, shards);
    if (parts.size() >= kOwnFrameFrom) break;
    list(*kept);
    const size_t start = wire::Values::start_after(filled);
    std::fill(out + filled, out + start, std::byte{});
    __builtin_prefetch(parts.data() + kSlabsAhead * kept->values.size());
    std::copy_n(parts.data(), parts.size(), out + start);
    filled = start + parts.size();
  }
  return {std::move(head), Buffer::copy_of({out, filled})};
}

}  // namespace quorra::client
