#pragma once

#include <deque>

#include "protocol/wire/messages.h"

namespace quorra::client {

// The values of a sender's block of cells in one slab, in the field's precision.
struct SlabValues {
  SlabIndex slab;
  Buffer values;
};

// One sender's block of each slab of a run, by sequence number, kept for sending and resending.
class Retention {
 public:
  struct Frame {
    wire::Values head;
    Buffer payload;
  };

  // `layout` must outlive this object.
  Retention(const study::Layout& layout, study::ShardRange block)
      : layout_(layout), block_(block) {}

  // Rewrites the values where they lie, as a part for each shard (protocol/wire/sparse.h).
  void add(SlabValues slab);
  // Returns the bytes freed.
  size_t drop_oldest();

  study::ShardRange block() const { return block_; }
  // Sequence numbers from first() up to end() are kept.
  uint32_t first() const { return first_; }
  uint32_t end() const { return first_ + static_cast<uint32_t>(kept_.size()); }
  uint64_t bytes() const { return bytes_; }

  // The size of one slab's parts.
  size_t bytes_of(uint32_t sequence, study::ShardRange shards) const {
    return extent(kept_[sequence - first_], shards).size();
  }
  // The slab `sequence`, and if it is small, the small ones that follow it.
  Frame frame(uint32_t sequence, study::ShardRange shards) const;

 private:
  struct Kept : SlabValues {
    size_t shard_bytes;  // of a dense part, unless the place ends in it or before it
    // Of each shard's part, and the end of the last. Empty if all are dense.
    std::vector<size_t> starts;
  };

  size_t start_of(const Kept& kept, ShardId shard) const {
    const size_t index = shard - block_.first;
    return kept.starts.empty() ? std::min(index * kept.shard_bytes, kept.values.size())
                               : kept.starts[index];
  }
  ByteView extent(const Kept& kept, study::ShardRange shards) const {
    const size_t start = start_of(kept, shards.first);
    return kept.values.view().subspan(start, start_of(kept, shards.end) - start);
  }

  const study::Layout& layout_;
  const study::ShardRange block_;
  std::deque<Kept> kept_;
  uint32_t first_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace quorra::client
