#include "rank/kept_disk.h"

namespace quorra::rank {

void KeptDisk::reconcile() {
  if (context_.config.kept_disk == 0 || reading_) return;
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
    known += shard.store()->archive_bytes() + tally.bytes;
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
