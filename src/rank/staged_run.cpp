#include "rank/staged_run.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "protocol/wire/sparse.h"

namespace quorra::rank {

StagedRun::StagedRun(const study::Layout& layout, Token token, std::vector<ShardId> shards)
    : layout_(layout),
      token_(token),
      shards_(std::move(shards)),
      held_(shards_.size()),
      parts_(shards_.size() * layout.slabs()) {}

StagedRun::StagedRun(const StagedRun& former, std::vector<ShardId> shards)
    : StagedRun(former.layout_, former.token_, std::move(shards)) {
  for (size_t place = 0; place < shards_.size(); ++place) {
    if (!std::ranges::binary_search(former.shards_, shards_[place])) continue;
    const size_t was = former.place_of(shards_[place]);
    for (SlabIndex slab = 0; slab < layout_.slabs(); ++slab) {
      if (const ByteView part = former.part(was, slab); part.data()) keep(place, slab, part);
    }
  }
  std::ranges::copy_if(former.frames_, std::back_inserter(frames_), [this](const Frame& frame) {
    return place_of(frame.shards.first) < place_of(frame.shards.end);
  });
}

size_t StagedRun::place_of(ShardId shard) const {
  return std::ranges::lower_bound(shards_, shard) - shards_.begin();
}

void StagedRun::receive(const wire::Values& values, const Buffer& payload) {
  const study::ShardRange range = values.shards;
  if (range.first >= range.end || range.end > layout_.shards() || values.slab >= layout_.slabs() ||
      values.sequence >= layout_.slabs() || values.sizes.size() != range.end - range.first ||
      payload.size() != std::accumulate(values.sizes.begin(), values.sizes.end(), size_t{0})) {
    throw CorruptData("values that do not fit the study");
  }
  ByteView rest = payload.view();
  bool kept = false;
  for (ShardId shard = range.first; shard < range.end; ++shard) {
    const ByteView part = rest.first(values.sizes[shard - range.first]);
    rest = rest.subspan(part.size());
    protocol::check_part(part, layout_.slab(shard, values.slab).cells,
                         layout_.value_bytes_of(values.slab));
    const size_t place = place_of(shard);
    if (place == place_of(shard + 1) || held_[place] != values.sequence) continue;
    if (this->part(place, values.slab).data()) throw CorruptData("a slab was sent twice");
    if (!std::exchange(kept, true)) frames_.push_back({range, payload});
    keep(place, values.slab, part);
  }
}

void StagedRun::keep(size_t place, SlabIndex slab, ByteView part) {
  alignas(double) static constexpr std::byte kNoCells{};
  Part& kept = parts_[index(place, slab)];
  kept.size = static_cast<uint32_t>(part.size());
  kept.start.store(part.empty() ? &kNoCells : part.data(), std::memory_order_release);
  whole_shards_ += ++held_[place] == layout_.slabs();
}

ByteView StagedRun::part(size_t place, SlabIndex slab) const {
  const Part& kept = parts_[index(place, slab)];
  const std::byte* start = kept.start.load(std::memory_order_acquire);
  return start ? ByteView(start, kept.size) : ByteView();
}

const std::byte* StagedRun::values(size_t place, SlabIndex slab, Bytes& scratch) const {
  const ByteView sent = part(place, slab);
  if (!sent.data()) return nullptr;
  return protocol::values_of_part(sent, layout_.slab(shards_[place], slab).cells,
                                  layout_.value_bytes_of(slab), scratch);
}

}  // namespace quorra::rank
