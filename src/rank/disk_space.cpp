#include "rank/disk_space.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace quorra::rank {
namespace {

constexpr char kTrialFile[] = "room.trial";
// After a refusal, the disk must take as much as the reserve, within these bounds.
constexpr double kLeastTrialBytes = 4096;
constexpr double kMostTrialBytes = 16e6;

}  // namespace

void DiskSpace::measure() {
  const auto written = double(volume_.bytes_written);
  const auto free_bytes = double(volume_.disk.free_bytes());
  full_at_ = written + free_bytes;
  if (config_.reserve_for) reserve_ = std::max<double>(reserve_, config_.reserve_for(free_bytes));
}

void DiskSpace::give_up_spare() {
  const std::lock_guard lock(spare_mutex_);
  volume_.discard(kTrialFile);
  volume_.discard(kSpareFile);
  spare_bytes_ = 0;
}

void DiskSpace::note_refusal() {
  give_up_spare();
  refused_ = true;
  measure();
}

void DiskSpace::renew_spare() {
  const std::lock_guard lock(spare_mutex_);
  const uint64_t wanted = config_.disk_spare > 0 ? config_.disk_spare + ledger_bytes_ : 0;
  const double trial =
      refused_ ? std::clamp<double>(reserve_, kLeastTrialBytes, kMostTrialBytes) : 0;
  if (free() < double(wanted) + trial) return;
  if (spare_bytes_ + config_.disk_spare / 2 < wanted) {
    try {
      write_filler(kSpareFile, wanted);
    } catch (const DiskFault& fault) {  // nothing that counts is in it
      spdlog::warn(fault.what());
    }
    spare_bytes_ = wanted;
  }
  if (trial == 0) return;
  write_filler(kTrialFile, uint64_t(trial));
  volume_.disk.remove(kTrialFile);
  refused_ = false;
}

// Zeros would take no room on a file system that compresses.
void DiskSpace::write_filler(const std::string& name, uint64_t bytes) {
  std::vector<uint64_t> noise((bytes + 7) / 8);
  for (uint64_t i = 0; i < noise.size(); ++i) noise[i] = checksum(std::as_bytes(std::span(&i, 1)));
  const ByteView pieces[] = {std::as_bytes(std::span(noise))};
  write_new_file(volume_.disk, name, pieces);
}

}  // namespace quorra::rank
