#include "rank/disk_space.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "rank/store/ledger_file.h"

namespace quorra::rank {
namespace {

// After a refusal, the disk must take as much as the reserve, within these bounds.
constexpr double kLeastTrialBytes = 4096;
constexpr double kMostTrialBytes = 16e6;
constexpr uint64_t kFilledAtOnce = 64 << 10;  // the plan has no memory for a whole file of noise

}  // namespace

void DiskSpace::measure() {
  const auto written = double(volume_.bytes_written);
  full_at_ = written + double(volume_.disk.free_bytes());
}

void DiskSpace::follow(const Use& use) {
  for_checkpoint_ = double(use.checkpoint);
  if (use.ranks_on_disk > 0) ranks_on_disk_ = use.ranks_on_disk;
  if (!config_.divide_disk) return;
  const double room = std::max(free(), 0.0) / ranks_on_disk_ + double(use.shards + use.handoffs);
  // States are taken to be the same share of what it would inherit as of its own files.
  const double of_states = std::min(use.binned.states / double(use.shards + 1), 1.0);
  shares_ = config_.divide_disk(
      room, {use.binned.states + of_states * double(use.to_inherit), use.binned.run});
  shares_.handoffs = std::max(shares_.handoffs, use.handoffs);  // it cannot take those back
  longest_log_ratio_ = std::max(longest_log_ratio_, shares_.log_ratio);
  // It must not shrink because other programs fill the disk, which is what it guards against.
  reserve_ = std::max<double>(reserve_, double(shares_.reserve));
}

wire::CopyRoom DiskSpace::room_for_copies() const {
  return {uint64_t(std::clamp(room(), 0.0, 1e18)), uint64_t(reserve())};
}

std::shared_ptr<File> DiskSpace::take_spare(const std::string& name) {
  const std::lock_guard lock(spare_mutex_);
  spare_bytes_ = 0;
  std::shared_ptr<File> spare;
  try {
    spare = volume_.disk.open(kSpareFile);
    if (spare->has_other_names()) return nullptr;
  } catch (const CorruptData&) {
    return nullptr;
  } catch (const DiskFault&) {
    return nullptr;
  }
  volume_.disk.rename(kSpareFile, name);
  return spare;
}

void DiskSpace::note_refusal() {
  refused_ = true;
  measure();
}

void DiskSpace::renew_spare() {
  const std::lock_guard lock(spare_mutex_);
  const uint64_t wanted = config_.disk_spare > 0 ? config_.disk_spare + ledger_bytes_ : 0;
  const bool is_due = spare_bytes_ + config_.disk_spare / 2 < wanted || spare_bytes_ > wanted;
  const double trial =
      refused_ ? std::clamp<double>(reserve_, kLeastTrialBytes, kMostTrialBytes) : 0;
  if (free() < double(is_due ? wanted : 0) + trial) return;
  if (is_due) {
    // The old one stays until the new one is whole. So its room is never free for others to take,
    // and no frozen process can still be writing to a file of that name.
    try {
      write_trial(wanted);
      volume_.disk.rename(kTrialFile, kSpareFile);
      volume_.disk.sync_names();
      spare_bytes_ = wanted;
    } catch (const DiskFault& fault) {  // nothing that counts is in it
      spdlog::warn(fault.what());
      volume_.discard(kTrialFile);
    }
  }
  if (trial == 0) return;
  write_trial(uint64_t(trial));
  volume_.disk.remove(kTrialFile);
  refused_ = false;
}

void DiskSpace::write_trial(uint64_t bytes) try {
  const std::shared_ptr<File> file = volume_.disk.create(kTrialFile);
  for (uint64_t first = 0; first < bytes; first += kFilledAtOnce) {
    const Bytes noise = filler(first, std::min(first + kFilledAtOnce, bytes));
    file->append(first, {{noise}});
  }
  file->sync();
} catch (const DiskFull&) {
  volume_.discard(kTrialFile);
  throw;
}

}  // namespace quorra::rank
