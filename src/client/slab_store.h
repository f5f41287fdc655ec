#pragma once

#include <optional>

#include "client/transport/kept_slab.h"
#include "study/layout.h"

namespace quorra::client {

// Allocates the memory for a sender's block of each slab, and counts it against the budget. A
// binned field's slab takes only as much as its codes.
class SlabStore {
 public:
  // `budget` is set only for a run that is over it, or that `may_yet_fit` (see AttachConfig).
  SlabStore(const study::Layout& layout, study::ShardRange block, std::optional<uint64_t> budget,
            bool may_yet_fit);

  // What the Sender may keep, so that one more slab stays within the budget.
  std::optional<uint64_t> keep_bytes() const { return keep_bytes_; }
  bool has_room(uint64_t dropped_bytes, bool spills = false) const {
    const uint64_t with_records = taken_ + slabs_ * kRecordBytes;
    return spills ? with_records <= spill_begins_above() ||
                        with_records - dropped_bytes <= kept_beside_spill()
                  : taken_ - dropped_bytes <= *keep_bytes_;
  }

  // The rest of keep_bytes() is for what is read back from a spill, until that has been sent.
  uint64_t kept_beside_spill() const;
  // A spill begins below that, so that the solver need not wait for each write.
  uint64_t spill_above() const { return kept_beside_spill() - kept_beside_spill() / 8; }
  // A run that may yet fit is not spilled until it is known not to.
  uint64_t spill_begins_above() const { return may_yet_fit_ ? *keep_bytes_ : 0; }
  // This and run_bytes() leave out all codes.
  uint64_t most_spilled() const;
  // Fresh memory fills several times more slowly than what a spill has freed. So if the disk has
  // room for run_bytes(), the spill begins here (journal/spilled-runs.md).
  uint64_t spill_early_above() const;
  uint64_t run_bytes() const { return run_bytes_; }

  // For values that are kept as they are.
  Buffer take(size_t size);
  // For a slab's codes, which have their own memory.
  void count(size_t size) { taken_ += size, ++slabs_; }
  // For values that are about to be coded. Every call gives the same memory.
  Buffer lend(size_t size);

 private:
  uint64_t taken_ = 0, slabs_ = 0;
  uint64_t largest_ = 0;  // slab that is not binned
  const bool may_yet_fit_;
  Buffer lent_;
  std::optional<uint64_t> keep_bytes_;
  Buffer run_;                         // that all slabs share, unless there is a budget
  size_t run_bytes_ = 0, filled_ = 0;  // of run_
};

}  // namespace quorra::client
