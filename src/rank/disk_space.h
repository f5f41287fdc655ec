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

  // What the rank has measured, or its leader has told it, in bytes.
  struct Use {
    uint64_t shards = 0;
    uint64_t handoffs = 0;
    study::BinnedBytes binned;   // as yet without what it would inherit
    uint64_t checkpoint = 0;     // the most room that any shard needs for its next
    uint64_t to_inherit = 0;     // as in wire::Directive
    uint32_t ranks_on_disk = 0;  // likewise
  };

  DiskSpace(Volume& volume, const RankConfig& config)
      : volume_(volume), config_(config), reserve_(double(config.disk_reserve)) {}

  // Divides the disk afresh. Only for the loop, as are the shares that it sets.
  void follow(const Use& use);
  uint64_t handoff_budget() const { return shares_.handoffs; }
  uint64_t free_for_handoffs() const { return shares_.usual_handoffs; }  // see RankConfig
  uint32_t ranks_on_disk() const { return ranks_on_disk_; }
  // When a checkpoint falls due. Commits wait for one only well beyond the longest that this has
  // been, so that none waits because it has just fallen.
  double log_ratio() const { return shares_.log_ratio; }
  double longest_log_ratio() const { return longest_log_ratio_; }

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
  bool exhausted() const { return refused_ || (reserve_ > 0 && free() < reserve()); }
  // How much it could write, and still be well clear of that. It may be negative.
  double room() const { return refused_ ? -1 : free() - reserve_ - reserve(); }
  bool can_spare(double bytes) const { return !refused_ && bytes <= room(); }
  wire::CopyRoom room_for_copies() const;
  // As far as the file system tells, and including the reserve.
  double free() const { return full_at_ - double(volume_.bytes_written); }

 private:
  // A log can be shortened only while its checkpoint fits, however much larger than the others.
  double reserve() const { return std::max<double>(reserve_, for_checkpoint_); }
  void write_trial(uint64_t bytes);

  Volume& volume_;
  const RankConfig& config_;
  std::atomic<double> reserve_;
  std::atomic<double> for_checkpoint_ = 0;
  study::RankDisk shares_{config_.checkpoint_log_ratio, config_.handoff_bytes, config_.disk_reserve,
                          config_.free_for_handoffs};
  double longest_log_ratio_ = config_.checkpoint_log_ratio;
  uint32_t ranks_on_disk_ = config_.ranks_on_disk;
  std::atomic<double> full_at_ = 0;  // in terms of the volume's bytes_written
  std::atomic<bool> refused_ = false;
  std::atomic<uint64_t> ledger_bytes_ = 0;
  std::mutex spare_mutex_;    // held across disk writes
  uint64_t spare_bytes_ = 0;  // 0 unless this process has made it
};

}  // namespace quorra::rank
