// What the tests of a rank's files begin with: an empty simulated disk, and a ledger of 8 epochs.
#pragma once

#include <gmock/gmock.h>

#include "protocol/ledger/ledger.h"
#include "rank/store/shard_store.h"
#include "simulated/disk.h"

namespace quorra::rank {

constexpr uint64_t kStudy = 42;
constexpr uint64_t kOneFile = UINT64_MAX;

inline ProposalId proposal_of(Epoch epoch) { return 1000 + epoch; }

// A copy of a disk's image, with one bit of one file flipped.
template <class Image>
Image with_flipped_bit(Image image, const std::string& name, size_t bit) {
  image.at(name).at(bit / 8) ^= std::byte(1 << bit % 8);
  return image;
}

class StoreFixture : public testing::Test {
 protected:
  explicit StoreFixture(ShardId shards) : ledger(shards) {
    ledger.append({1, {protocol::Settings{.run_count = 100}}});
    for (Epoch epoch = 1; epoch <= 8; ++epoch) commit(epoch);
  }

  void commit(Epoch epoch) {
    ledger.append(
        {1, {protocol::Admit{epoch, epoch}, protocol::Commit{epoch, proposal_of(epoch), {epoch}}}});
  }
  std::vector<Buffer> segment(SegmentKind kind, ShardId shard, Epoch epoch,
                              ProposalId proposal) const {
    const Buffer contents = Buffer::copy_of(Bytes(payload_bytes, std::byte(shard + epoch)));
    return {segment_preface(kStudy, {kind, shard, epoch, proposal, epoch},
                            {Section::of(contents.view())}),
            contents};
  }
  void write_checkpoint(ShardStore& store, ShardId shard, Epoch epoch) const {
    ShardStore::Draft draft = store.begin_checkpoint();
    store.extend(draft, segment(SegmentKind::kCheckpoint, shard, epoch, proposal_of(epoch)));
    ASSERT_TRUE(store.adopt(draft));
  }
  const protocol::LedgerState& state() const { return ledger.appended(); }

  simulated::World world{1};
  simulated::SimulatedDisk disk{world};
  protocol::Ledger ledger;
  size_t payload_bytes = 20;
};

}  // namespace quorra::rank
