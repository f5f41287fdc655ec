#include "rank/staged_run.h"

#include <algorithm>
#include <utility>

namespace quorra::rank {

StagedRun::StagedRun(const study::Layout& layout, std::vector<ShardId> shards)
    : layout_(layout),
      shards_(std::move(shards)),
      held_(shards_.size()),
      starts_(shards_.size() * layout.slabs()) {}

StagedRun::StagedRun(const StagedRun& former, std::vector<ShardId> shards)
    : StagedRun(former.layout_, std::move(shards)) {
  for (size_t part = 0; part < shards_.size(); ++part) {
    if (!std::ranges::binary_search(former.shards_, shards_[part])) continue;
    const size_t was = former.part_of(shards_[part]);
    held_[part] = former.held_[was];
    whole_parts_ += held_[part] == layout_.slabs();
    for (SlabIndex slab = 0; slab < layout_.slabs(); ++slab) {
      starts_[place(part, slab)] = former.values(was, slab);
    }
  }
  std::ranges::copy_if(former.frames_, std::back_inserter(frames_), [this](const Frame& frame) {
    return part_of(frame.shards.first) < part_of(frame.shards.end);
  });
}

size_t StagedRun::part_of(ShardId shard) const {
  return std::ranges::lower_bound(shards_, shard) - shards_.begin();
}

void StagedRun::receive(const wire::Values& values, const Buffer& payload) {
  const study::ShardRange range = values.shards;
  const size_t width = layout_.value_bytes_of(values.slab);
  bool kept = false;
  for (size_t part = part_of(range.first), end = part_of(range.end); part < end; ++part) {
    if (held_[part] != values.sequence) continue;
    const std::byte*& start = starts_[place(part, values.slab)];
    if (start) throw CorruptData("a slab was sent twice");
    if (!std::exchange(kept, true)) frames_.push_back({range, payload});
    start = payload.data() + layout_.cells_in({range.first, shards_[part]}) * width;
    whole_parts_ += ++held_[part] == layout_.slabs();
  }
}

}  // namespace quorra::rank
