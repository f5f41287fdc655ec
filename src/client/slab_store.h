#pragma once

#include <optional>

#include "platform/base/bytes.h"
#include "study/layout.h"

namespace quorra::client {

// Allocates the memory for a sender's block of each slab, and counts it against the budget.
class SlabStore {
 public:
  // `budget` is set for an unbuffered attempt only.
  SlabStore(const study::Layout& layout, study::ShardRange block, std::optional<uint64_t> budget);

  // What the Sender may keep, so that one more slab stays within the budget.
  std::optional<uint64_t> keep_bytes() const { return keep_bytes_; }
  bool has_room(uint64_t dropped_bytes) const { return taken_ - dropped_bytes <= *keep_bytes_; }

  Buffer take(size_t size);

 private:
  uint64_t taken_ = 0;
  std::optional<uint64_t> keep_bytes_;
  Buffer run_;                         // that all slabs share, unless there is a budget
  size_t run_bytes_ = 0, filled_ = 0;  // of run_
};

}  // namespace quorra::client
