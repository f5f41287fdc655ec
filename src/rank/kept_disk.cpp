#include "rank/kept_disk.h"

namespace quorra::rank {

bool KeptDisk::spent() const {
  constexpr double kKeptForEachFreeByte = 4;
  const RankConfig& config = context_.config;
  if (config.kept_disk > 0) return bytes_ >= config.kept_disk;
  return double(bytes_) > config.planned_kept_of_run * context_.appended().settings().run_count &&
         double(bytes_ * config.ranks_on_host.size()) >
             kKeptForEachFreeByte * context_.space.free();
}

uint64_t KeptDisk::bytes_of(ShardId shard) const {
  const auto tally = tallies_.find(shard);
  return tally == tallies_.end() ? 0 : tally->second.in_archives + tally->second.bytes;
}

void KeptDisk::reconcile() {
  if (context_.volume.keeping_shards == 0 || reading_) return;
  const protocol::LedgerState& ledger = context_.appended();
  std::erase_if(tallies_, [this](const auto& tally) { return !shards_.contains(tally.first); });
  std::vector<SegmentPtr> unread;
  uint64_t known = 0;
  for (const auto& [id, shard] : shards_) {
    if (id >= context_.volume.keeping_shards) continue;
    Tally& tally = tallies_[id];
    if (const Epoch archived = shard.store()->archived(ledger); archived != tally.archived) {
      tally = {archived, archived};
    }
    tally.in_archives = shard.store()->archive_bytes();
    known += bytes_of(id);
    std::ranges::move(shard.store()->records(ledger, tally.through, ledger.epoch()),
                      std::back_inserter(unread));
  }
  if (unread.empty()) {
    bytes_ = known;
    return;
  }
  // Only its table tells a record's kept values from its codes.
  reading_ = true;
  const auto sizes = std::make_shared<std::vector<uint64_t>>(unread.size());
  const auto read = [unread, sizes, codes = context_.arithmetic.bundles().size()](size_t i) {
    const std::vector<StoredSegment::Extent> extents = unread[i]->extents();
    for (const auto& extent : std::span(extents).subspan(codes))
      (*sizes)[i] += extent.section.bytes;
  };
  context_.run_parts(Lane::kCopy, unread.size(), read, [this, unread, sizes, known](bool) {
    reading_ = false;
    bytes_ = known;
    for (size_t i = 0; i < unread.size(); ++i) {  // a damaged one counts once it is archived
      Tally& tally = tallies_.at(unread[i]->label().shard);
      tally.through = unread[i]->label().epoch;
      tally.bytes += (*sizes)[i], bytes_ += (*sizes)[i];
    }
  });
}

}  // namespace quorra::rank
