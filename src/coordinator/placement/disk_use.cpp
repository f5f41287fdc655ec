#include "coordinator/placement/disk_use.h"

#include <algorithm>
#include <bit>

namespace quorra::coordinator {
namespace {

// By at most a sixteenth. A directive is sent whenever it changes, and sizes do with every epoch.
uint64_t rounded_up(uint64_t bytes) {
  const uint64_t grain = std::max<uint64_t>(std::bit_floor(bytes) / 16, 1);
  return (bytes + grain - 1) / grain * grain;
}

}  // namespace

DiskUse::DiskUse(const protocol::LedgerState& ledger, const RankViews& ranks)
    : ledger_(ledger), sizes_(ledger.shards()) {
  std::vector<Epoch> furthest(ledger.shards());
  for (const auto& [name, rank] : ranks) {
    for (const wire::Holding& copy : rank.report.holdings) {
      if (copy.shard >= ledger.shards() || copy.stored < furthest[copy.shard]) continue;
      furthest[copy.shard] = copy.stored;
      sizes_[copy.shard] = {rounded_up(copy.size.stored), rounded_up(copy.size.checkpoint)};
    }
    if (!rank.up()) continue;
    if (const uint64_t device = rank.report.stats.device_identity) ++on_device_[device];
    if (const uint64_t folder = rank.report.stats.disk_identity) ++in_folder_[folder];
  }
  for (const wire::CopySize& size : sizes_)
    all_ += size.stored, largest_ = std::max(largest_, size.stored);
  for (const auto& [name, shards] : ledger.loads())
    heaviest_rank_ = std::max(heaviest_rank_, held_by(name));
}

uint64_t DiskUse::held_by(const RankName& name) const {
  uint64_t bytes = 0;
  for (const ShardId shard : ledger_.held_shards(name)) bytes += sizes_[shard].stored;
  return bytes;
}

// The others divide a dead rank's shards among them, but a shard cannot be divided. And none can
// inherit what it has already.
uint64_t DiskUse::to_inherit(const RankView& rank) const {
  uint64_t lacking = all_ - held_by(rank.name());
  for (const wire::Holding& copy : rank.report.holdings) {
    if (copy.shard < ledger_.shards() && !ledger_.holds(rank.name(), copy.shard))
      lacking -= std::min(copy.size.stored, sizes_[copy.shard].stored);
  }
  const size_t heirs = std::max<size_t>(ledger_.loads().size(), 2) - 1;
  return rounded_up(std::min(lacking, std::max(heaviest_rank_ / heirs, largest_)));
}

void DiskUse::inform(const RankView& rank, wire::Directive& directive) const {
  for (wire::Copy& copy : directive.copies) copy.size = sizes_[copy.shard];
  directive.to_inherit = to_inherit(rank);
  const auto count = [](const std::map<uint64_t, uint32_t>& ranks, uint64_t identity) {
    return ranks.contains(identity) ? ranks.at(identity) : 0;
  };
  directive.ranks_on_disk = std::max(count(on_device_, rank.report.stats.device_identity),
                                     count(in_folder_, rank.report.stats.disk_identity));
}

bool DiskUse::is_cramped(const RankView& rank) const {
  for (ShardId shard = 0; shard < sizes_.size(); ++shard) {
    if (!rank.holding(shard) && !rank.report.room_for_copies.fits(sizes_[shard])) return true;
  }
  return rank.report.room_for_copies.spare == 0 || !rank.report.without_room.empty();
}

}  // namespace quorra::coordinator
