#pragma once

#include <optional>
#include <vector>

#include "platform/base/bytes.h"
#include "study/layout.h"

namespace quorra::client {

// Allocates the memory for a sender's block of each slab, and counts it against the budget.
class SlabStore {
 public:
  // `budget` is set for an unbuffered attempt only.
  SlabStore(const study::Layout& layout, study::ShardRange block, std::optional<uint64_t> budget);
  SlabStore(const SlabStore&) = delete;
  // A buffered attempt lends its pages to the kernel, which may still be sending from them, and the
  // attempt may yet be counted. So those pages are given up, not reused: whatever gets this memory
  // next gets fresh ones.
  ~SlabStore();

  // What the Sender may keep, so that one more slab stays within the budget.
  std::optional<uint64_t> keep_bytes() const { return keep_bytes_; }
  bool has_room(uint64_t dropped_bytes) const { return taken_ - dropped_bytes <= *keep_bytes_; }

  Buffer take(size_t size);
  // The attempt has been counted, and every rank has read all that it was sent. A late one would
  // otherwise take the next run's values for this one's.
  void allow_reuse() { shared_.clear(); }

 private:
  uint64_t still_to_come_;
  uint64_t taken_ = 0;
  std::optional<uint64_t> keep_bytes_;
  std::vector<Buffer> shared_;
  Buffer spare_;  // the rest of the last of them
};

}  // namespace quorra::client
