#pragma once

#include <utility>

#include "base/bytes.h"
#include "study/layout.h"

namespace quorra {

// Finds the memory for a sender's block of each slab, and keeps count of it.
class SlabStore {
 public:
  // `budget` is set for a pinned attempt only.
  SlabStore(const Layout& layout, ShardRange block, std::optional<uint64_t> budget)
      : cells_(layout.cells_in(block)), still_to_come_(layout.run_bytes(block)) {
    if (!budget) return;
    keep_bytes_ = *budget - std::min(*budget, cells_ * layout.widest_value_bytes());
  }

  // What the Sender may keep, so that one more slab stays within the budget.
  std::optional<uint64_t> keep_bytes() const { return keep_bytes_; }
  bool has_room(uint64_t dropped_bytes) const { return taken_ - dropped_bytes <= *keep_bytes_; }

  // Slabs that are kept to the end share large buffers, which the kernel fills with huge pages.
  Buffer take(size_t value_bytes) {
    const size_t size = cells_ * value_bytes;
    taken_ += size;
    if (keep_bytes_ || size == 0) return Buffer::allocate(size);
    const size_t padded = (size + kAlignment - 1) / kAlignment * kAlignment;
    if (spare_.size() < padded) {
      const size_t wanted = std::min<uint64_t>(kSharedBytes, still_to_come_);
      spare_ = Buffer::allocate((wanted + size - 1) / size * padded);
    }
    still_to_come_ -= size;
    return std::exchange(spare_, spare_.slice(padded, spare_.size() - padded)).slice(0, size);
  }

 private:
  static constexpr size_t kAlignment = 64;
  static constexpr size_t kSharedBytes = 8 << 20;

  uint64_t cells_;
  uint64_t still_to_come_;
  uint64_t taken_ = 0;
  std::optional<uint64_t> keep_bytes_;
  Buffer spare_;
};

}  // namespace quorra
