#pragma once

#include <deque>

#include "platform/base/bytes.h"
#include "study/layout.h"

namespace quorra::client {

// The values of a sender's block of cells in one slab, in the field's precision.
struct SlabValues {
  SlabIndex slab;
  Buffer values;
};

// One sender's block of each slab of a run, by sequence number, kept for sending and resending.
class Retention {
 public:
  // `layout` must outlive this object.
  Retention(const study::Layout& layout, study::ShardRange block)
      : layout_(layout), block_(block) {}

  void add(SlabValues slab) {
    bytes_ += slab.values.size();
    kept_.push_back(std::move(slab));
  }

  // Returns the bytes freed.
  size_t drop_oldest() {
    const size_t freed = kept_.front().values.size();
    bytes_ -= freed;
    kept_.pop_front();
    ++first_;
    return freed;
  }

  study::ShardRange block() const { return block_; }
  // Sequence numbers from first() up to end() are kept.
  uint32_t first() const { return first_; }
  uint32_t end() const { return first_ + static_cast<uint32_t>(kept_.size()); }
  uint64_t bytes() const { return bytes_; }

  SlabIndex slab(uint32_t sequence) const { return kept_[sequence - first_].slab; }
  size_t size_of(uint32_t sequence, study::ShardRange shards) const {
    return layout_.cells_in(shards) * layout_.value_bytes_of(slab(sequence));
  }
  Buffer values(uint32_t sequence, study::ShardRange shards) const {
    return kept_[sequence - first_].values.slice(size_of(sequence, {block_.first, shards.first}),
                                                 size_of(sequence, shards));
  }

 private:
  const study::Layout& layout_;
  const study::ShardRange block_;
  std::deque<SlabValues> kept_;
  uint32_t first_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace quorra::client
