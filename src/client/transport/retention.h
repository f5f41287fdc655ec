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

  // A frame's head and its payload.
  wire::Values describe(uint32_t sequence, study::ShardRange shards) const;
  Buffer parts(uint32_t sequence, study::ShardRange shards) const;

 private:
  struct Kept : SlabValues {
    std::vector<size_t> starts;  // of each shard's part, and the end of the last
  };

  const study::Layout& layout_;
  const study::ShardRange block_;
  std::deque<Kept> kept_;
  uint32_t first_ = 0;
  uint64_t bytes_ = 0;
};

}  // namespace quorra::client
