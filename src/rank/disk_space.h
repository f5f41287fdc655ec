#pragma once

#include <atomic>
#include <cstdint>
#include <mutex>

#include "rank/rank.h"
#include "rank/store/shard_store.h"

namespace quorra::rank {

// How much of a rank's disk is free, and what the rank may therefore write. A rank that filled its
// disk could not write the checkpoints that shorten its logs, so it stops short of that
// (journal/disk-budget.md). Only checkpoints and the ledger may use the reserve.
//
// A quota cannot be measured, and others may take the reserve. So a spare file holds room for the
// ledger, which is written over it if no new file can be made. Thread-safe.
class DiskSpace {
 public:
  static constexpr char kSpareFile[] = "room";
  static constexpr char kTrialFile[] = "room.trial";

  DiskSpace(Volume& volume, const RankConfig& config)
      : volume_(volume), config_(config), reserve_(double(config.disk_reserve)) {}

  // Asks the file system, since others write to it too. Blocks.
  void measure();
  // Gives the spare file that name, and returns it. Null if there is none. Blocks.
  std::shared_ptr<File> take_spare(const std::string& name);
  // A write has met DiskFull. The disk is exhausted until renew_spare() has found room. Blocks.
  void note_refusal();
  // Makes the spare file large enough for a second copy of the ledger, if there is room. Blocks,
  // and may throw DiskFull.
  void renew_spare();
  void note_ledger_bytes(uint64_t bytes) { ledger_bytes_ = bytes; }

  // The rank then takes no records and no handoffs, and so is late like any slow rank.
  bool exhausted() const { return refused_ || (reserve_ > 0 && free() < reserve_); }
  // How much it could write, and still be well clear of that. It may be negative.
  double room() const { return refused_ ? -1 : free() - 2 * reserve_; }
  bool can_spare(double bytes) const { return !refused_ && bytes <= room(); }
  uint64_t handoff_budget() const { return handoff_budget_; }
  // As far as the file system tells, and including the reserve.
  double free() const { return full_at_ - double(volume_.bytes_written); }

 private:
  void write_trial(uint64_t bytes);

  Volume& volume_;
  const RankConfig& config_;
  std::atomic<double> reserve_;
  std::atomic<uint64_t> handoff_budget_ = config_.handoff_bytes;
  std::atomic<double> full_at_ = 0;  // in terms of the volume's bytes_written
  std::atomic<bool> refused_ = false;
  std::atomic<uint64_t> ledger_bytes_ = 0;
  std::mutex spare_mutex_;    // held across disk writes
  uint64_t spare_bytes_ = 0;  // 0 unless this process has made it
};

}  // namespace quorra::rank
