#pragma once

#include <atomic>
#include <cstdint>

#include "rank/store/shard_store.h"

namespace quorra::rank {

// How much of a rank's disk is free, and what the rank may therefore write. A rank that filled its
// disk could neither start again nor write the checkpoints that shorten its logs, so it stops short
// of that (journal/disk-budget.md). Thread-safe.
class DiskSpace {
 public:
  // Only checkpoints and the ledger may use the last `reserve` bytes. Blocks.
  DiskSpace(Volume& volume, uint64_t reserve) : volume_(volume), reserve_(double(reserve)) {
    measure();
  }

  // Asks the file system, since others write to it too. Blocks.
  void measure() {
    const auto written = double(volume_.bytes_written);
    full_at_ = written + double(volume_.disk.free_bytes());
  }

  // The rank then takes no records and no handoffs, and so is late like any slow rank.
  bool exhausted() const { return reserve_ > 0 && free() < reserve_; }
  // Whether it would still be well clear of that after writing so many more bytes.
  bool can_spare(double bytes) const { return free() - bytes >= 2 * reserve_; }

 private:
  double free() const { return full_at_ - double(volume_.bytes_written); }

  Volume& volume_;
  const double reserve_;
  std::atomic<double> full_at_;  // in terms of the volume's bytes_written
};

}  // namespace quorra::rank
