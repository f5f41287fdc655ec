#pragma once

#include <atomic>
#include <memory>
#include <span>
#include <string>

#include "platform/env/disk.h"
#include "rank/store/inherited_files.h"
#include "rank/store/segment.h"
#include "rank/store/shared_files.h"

namespace quorra::rank {

// What all the shards on one rank's disk share.
struct Volume {
  Disk& disk;
  uint64_t study_id = 0;
  uint32_t slabs = 0;
  ShardId keeping_shards = 0;  // the first so many have kept values
  uint32_t bundles = slabs;    // the sections of a record; a handoff has its slabs
  uint32_t checkpoint_sections = bundles;
  std::atomic<uint64_t> next_file = 0;  // file names are never reused
  std::atomic<uint64_t> bytes_written = 0;
  std::atomic<uint64_t> damage_found = 0;
  uint64_t read_at_start = 0;  // bytes of shards' files, and of handoffs
  InheritedFiles inherited;
  SharedFiles shared{inherited};

  // No file that a rank had when it saw some epoch published is about one that is more than this
  // much later: one more may have been appended, and another proposed.
  static constexpr Epoch kMostEpochsAhead = 2;

  struct NewFile {
    std::shared_ptr<File> file;
    std::string name;
  };
  // Makes an empty file, whose name has the next free number between these two parts.
  NewFile create(std::string_view prefix, std::string_view suffix);
  // Removes a file that would do no harm if it stayed. So it does stay, until the next start, if
  // the disk will not part with it.
  void discard(const std::string& name);
  // Likewise those that SharedFiles::take_unheld() gave.
  void remove_shared(std::span<const std::string> names);
  // For a file that an earlier process wrote. That may have died before its sync, or after one
  // that failed, so reads come from the medium. Throws Unreadable if that cannot be arranged.
  static void make_stored(File& file);
  // Opens it, and does that.
  std::shared_ptr<File> open_as_stored(const std::string& name) const;
  // Whether a segment with this header could be in that shard's files.
  bool fits(const SegmentHeader& header, ShardId shard) const;
};

}  // namespace quorra::rank
