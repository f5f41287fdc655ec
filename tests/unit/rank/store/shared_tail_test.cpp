#include "rank/store/shared_tail.h"

#include "unit/rank/store/store_fixture.h"

namespace quorra::rank {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ShardId kShards = 3;

class SharedTailTest : public StoreFixture {
 protected:
  SharedTailTest() : StoreFixture(kShards) { start(); }

  std::vector<Buffer> record(ShardId shard, Epoch epoch) const {
    return segment(SegmentKind::kRecord, shard, epoch, proposal_of(epoch));
  }
  void log(Epoch first, Epoch last, uint64_t file_limit = kOneFile) {
    for (Epoch epoch = first; epoch <= last; ++epoch) {
      std::vector<SharedTail::Records> batch;
      for (const auto& [shard, store] : stores) {
        const std::vector<Buffer> pieces = record(shard, epoch);
        batch.push_back({store, {parse_header(kStudy, pieces[0].view())}, pieces});
      }
      tail->append(batch, file_limit);
    }
  }
  void checkpoint(ShardId shard, Epoch epoch) {
    ShardStore& store = *stores.at(shard);
    write_checkpoint(store, shard, epoch);
    for (const std::string& name : store.truncate(state(), {}, false)) disk.remove(name);
    volume->remove_shared(volume->shared.take_unheld());
  }
  // False if no file is due.
  bool empty_a_file(uint64_t allowed_waste) {
    const auto choice = volume->shared.choose_to_empty(allowed_waste, true);
    if (!choice) return false;
    for (const auto& [shard, store] : stores) store->move_out_of(choice->name);
    volume->remove_shared(volume->shared.take_unheld());
    return true;
  }
  void start() {
    volume.reset(new Volume{disk, kStudy, 1});
    tail.emplace(*volume);
    stores = ShardStore::recover(*volume, kShards);
    volume->inherited.release();
    volume->remove_shared(volume->shared.take_unheld());
    found = stores.size();
    for (ShardId shard = 0; shard < kShards; ++shard)
      stores.try_emplace(shard, std::make_shared<ShardStore>(*volume, shard));
  }
  void restart() {
    disk.cut_power();
    start();
  }
  std::vector<Epoch> stored() const {
    std::vector<Epoch> epochs;
    for (const auto& [shard, store] : stores) epochs.push_back(store->stored(state()));
    return epochs;
  }
  // By their places in a file of so many whole epochs.
  std::vector<size_t> missing(Epoch epochs) const {
    std::vector<size_t> places;
    for (size_t place = 0; place < epochs * kShards; ++place) {
      const Epoch epoch = place / kShards + 1;
      if (!stores.at(place % kShards)->record(epoch, proposal_of(epoch))) places.push_back(place);
    }
    return places;
  }
  std::vector<std::string> shared_files() const {
    std::vector<std::string> names = disk.list();
    std::erase_if(names, std::not_fn(SharedFiles::is_shared));
    return names;
  }
  void write_index() {
    ShardStore::list_files(*volume, stores).write();
    disk.sync_names();
  }
  void scrub() {
    for (const auto& [shard, store] : stores) store->scrub();
  }

  std::unique_ptr<Volume> volume;
  std::optional<SharedTail> tail;
  ShardStore::Stores stores;
  size_t found = 0;
};

TEST_F(SharedTailTest, OneFileHasEveryShardsRecordsAfterAPowerCut) {
  log(1, 5);
  restart();
  EXPECT_THAT(stored(), ElementsAre(5, 5, 5));
  EXPECT_EQ(disk.list().size(), 1);
}

TEST_F(SharedTailTest, AShardGoesOnFromALogOfItsOwn) {
  const std::vector<Buffer> pieces = record(1, 1);
  stores.at(1)->append({{parse_header(kStudy, pieces[0].view())}}, pieces, kOneFile);
  restart();
  log(2, 3);
  restart();
  EXPECT_THAT(stored(), ElementsAre(0, 3, 0));
}

TEST_F(SharedTailTest, ALogOfItsOwnGoesThoughItWasNeverFilled) {
  const auto log_alone = [this](Epoch epoch) {
    const std::vector<Buffer> pieces = record(1, epoch);
    stores.at(1)->append({{parse_header(kStudy, pieces[0].view())}}, pieces, kOneFile);
  };
  log_alone(1);
  checkpoint(1, 1);
  EXPECT_EQ(disk.list().size(), 1);
  log_alone(2);
  restart();
  EXPECT_THAT(stored(), ElementsAre(0, 2, 0));
}

TEST_F(SharedTailTest, LargeRecordsBeginABlockAndAreFoundAgain) {
  log(1, 1);
  payload_bytes = kPaddedFrom + 1;
  log(2, 3);
  restart();
  ASSERT_THAT(stored(), ElementsAre(3, 3, 3));
  EXPECT_EQ(stores.at(1)->record(3, proposal_of(3))->offset() % kDiskBlock, 0);
  EXPECT_EQ(volume->damage_found, 0);
}

TEST_F(SharedTailTest, AnIndexSparesOneStartTheReading) {
  payload_bytes = 6000;
  log(1, 4);
  checkpoint(1, 2);
  write_index();
  for (const bool spared : {true, false}) {
    disk.bytes_read = 0;
    restart();
    EXPECT_THAT(stored(), ElementsAre(4, 4, 4));
    EXPECT_TRUE(spared ? disk.bytes_read < payload_bytes : disk.bytes_read >= disk.used_bytes());
  }
}

TEST_F(SharedTailTest, AStartReadsOnlyWhatWasWrittenAfterTheIndex) {
  payload_bytes = 6000;
  log(1, 6);
  write_index();
  log(7, 8);
  disk.bytes_read = 0;
  restart();
  EXPECT_THAT(stored(), ElementsAre(8, 8, 8));
  EXPECT_GE(disk.bytes_read, 2 * kShards * payload_bytes);
  EXPECT_LT(disk.bytes_read, 3 * kShards * payload_bytes);
  EXPECT_TRUE(stores.at(0)->is_taken_on_trust());
}

TEST_F(SharedTailTest, NoRecordOfATornAppendCountsOnTheWordOfAnIndex) {
  log(1, 1);
  write_index();
  log(2, 2);
  const auto sound = disk.image();
  const std::string name = shared_files()[0];
  const size_t bytes = sound.at(name).size();
  for (size_t byte = bytes / 2; byte < bytes; ++byte) {
    disk.restore(with_flipped_bit(sound, name, 8 * byte));
    restart();
    ASSERT_THAT(missing(2), ElementsAre(byte / (bytes / 6))) << "byte " << byte;
  }
}

TEST_F(SharedTailTest, AnIndexHidesNoRecordOfAnAppendThatIsStillBeingNoted) {
  log(1, 1);
  const std::string name = shared_files()[0];
  const std::shared_ptr<File> file = disk.open(name);
  uint64_t last = 0;
  for (ShardId shard = 0; shard < kShards; ++shard) {
    last = file->size();
    for (const Buffer& piece : record(shard, 2)) file->append(file->size(), {{piece.view()}});
  }
  file->sync();
  const SegmentHeader header = parse_header(kStudy, record(2, 2)[0].view());
  stores.at(2)->note_shared(file,
                            std::make_shared<StoredSegment>(file, name, last, header, kStudy));
  write_index();
  restart();
  EXPECT_THAT(stored(), ElementsAre(2, 2, 2));
}

TEST_F(SharedTailTest, DamageToWhatAStartDidNotReadIsNeverServed) {
  log(1, 2);
  write_index();
  log(3, 3);
  const std::string name = shared_files()[0];
  const SegmentPtr first = stores.at(0)->record(1, proposal_of(1));
  disk.open(name)->overwrite(first->bytes() - 1, {{std::byte{99}}});
  start();
  ASSERT_THAT(stored(), ElementsAre(3, 3, 3));
  EXPECT_THROW(stores.at(0)->record(1, proposal_of(1))->read_whole(), CorruptData);
  EXPECT_THAT(stored(), ElementsAre(0, 3, 3));
}

TEST_F(SharedTailTest, ALongerFileOfTheSameNameIsChecked) {
  log(1, 1);
  write_index();
  const Bytes index = disk.image().at(FileIndex::kName);
  disk.restore({});
  start();
  log(2, 3);
  write_new_file(disk, FileIndex::kName, {{index}});
  start();
  EXPECT_THAT(missing(3), ElementsAre(0, 1, 2));
}

TEST_F(SharedTailTest, AFileThatWasReplacedDuringAStopIsChecked) {
  log(1, 2);
  write_index();
  auto image = disk.image();
  image[shared_files()[0]].back() ^= std::byte{1};
  disk.restore(image);
  restart();
  EXPECT_THAT(stored(), ElementsAre(2, 2, 1));
}

TEST_F(SharedTailTest, AStopForgetsNoDamage) {
  log(1, 1, 0);
  const std::string flipped = shared_files()[0];
  log(2, 2, 0);
  disk.flip_bit(flipped);
  scrub();
  for (const std::string& name : shared_files()) {
    if (name != flipped) disk.cut_short(name, 1);
  }
  write_index();
  restart();
  EXPECT_EQ(missing(2).size(), 2);
}

TEST_F(SharedTailTest, AStartStillFindsTheRecordsBesideAHeaderThatCannotBeRead) {
  log(1, 2);
  disk.make_unreadable(shared_files()[0], 0, 16);
  scrub();
  write_index();
  restart();
  EXPECT_THAT(missing(2), ElementsAre(0));
}

TEST_F(SharedTailTest, ADamagedIndexCostsNothing) {
  log(1, 2);
  for (int trial = 0; trial < 200; ++trial) {
    write_index();
    trial % 2 ? disk.spoil_a_block(FileIndex::kName) : void(disk.flip_bit(FileIndex::kName));
    restart();
    ASSERT_THAT(stored(), ElementsAre(2, 2, 2));
  }
}

TEST_F(SharedTailTest, AnyFlippedBitCostsOneRecord) {
  log(1, 2);
  const auto sound = disk.image();
  const auto& [name, contents] = *sound.begin();
  for (size_t bit = 0; bit < 8 * contents.size(); ++bit) {
    disk.restore(with_flipped_bit(sound, name, bit));
    restart();
    ASSERT_THAT(missing(2), ElementsAre(bit / 8 / (contents.size() / 6))) << "bit " << bit;
  }
}

TEST_F(SharedTailTest, ABadBlockCostsOnlyTheRecordsThatTouchItAndOnlyWhileItIsBad) {
  payload_bytes = 6000;
  log(1, 4);
  const auto sound = disk.image();
  const auto& [name, contents] = *sound.begin();
  const size_t each = contents.size() / 12;
  for (const bool restarts : {false, true}) {
    for (size_t first = 0; first < contents.size(); first += kDiskBlock) {
      disk.restore(sound);
      restart();
      const size_t end = std::min(first + kDiskBlock, contents.size());
      disk.make_unreadable(name, first, end);
      restarts ? start() : scrub();
      std::vector<size_t> touched;
      for (size_t place = first / each; place <= (end - 1) / each; ++place)
        touched.push_back(place);
      ASSERT_EQ(missing(4), touched) << "at " << first;
      volume->shared.condemn(name);
      ASSERT_TRUE(empty_a_file(0));
      ASSERT_EQ(missing(4), touched) << "at " << first;
      disk.heal();
      scrub();
      ASSERT_THAT(missing(4), IsEmpty()) << "at " << first;
    }
  }
}

TEST_F(SharedTailTest, WhatRepairsABadBlockGoesToAnotherFile) {
  log(1, 2);
  disk.make_unreadable(shared_files()[0], 0, 16);
  stores.at(0)->scrub();
  log(3, 3);
  EXPECT_EQ(shared_files().size(), 2);
}

TEST_F(SharedTailTest, AFileThatCannotBeReadStaysUntilEveryShardHasALaterCheckpoint) {
  log(1, 2);
  disk.make_unreadable(shared_files()[0]);
  start();
  EXPECT_EQ(found, kShards);
  for (ShardId shard = 0; shard < kShards; ++shard) checkpoint(shard, 8);
  EXPECT_EQ(shared_files().size(), 1);
  for (Epoch epoch = 9; epoch <= 10; ++epoch) {
    ledger.append(
        {1, {protocol::Admit{epoch, epoch}, protocol::Commit{epoch, proposal_of(epoch), {epoch}}}});
  }
  for (ShardId shard = 0; shard < kShards; ++shard) {
    EXPECT_EQ(shared_files().size(), 1);
    checkpoint(shard, 10);
  }
  EXPECT_THAT(shared_files(), IsEmpty());
}

TEST_F(SharedTailTest, AFileGoesWithItsLastHolder) {
  log(1, 4, 1);
  checkpoint(0, 4), checkpoint(1, 4);
  EXPECT_EQ(shared_files().size(), 4);
  checkpoint(2, 3);
  EXPECT_EQ(shared_files().size(), 1);
}

TEST_F(SharedTailTest, ASlowShardHoldsNoMoreOfTheOthersRoomThanIsAllowed) {
  log(1, 8, 1);
  const uint64_t each = disk.used_bytes() / 24;
  checkpoint(0, 8), checkpoint(1, 8);
  EXPECT_EQ(volume->shared.waste(), 16 * each);
  while (empty_a_file(4 * each)) continue;
  EXPECT_EQ(disk.used_bytes(), (2 + 8 + 4) * each);  // checkpoints, its log, and waste
  restart();
  EXPECT_THAT(stored(), ElementsAre(8, 8, 8));
}

TEST_F(SharedTailTest, AShardThatHasLeftLeavesNothingBehind) {
  log(1, 3);
  stores.at(1)->destroy();
  log(4, 4);  // was on its way
  while (empty_a_file(UINT64_MAX)) continue;
  disk.sync_names();
  restart();
  EXPECT_EQ(found, 2);
  EXPECT_THAT(stored(), ElementsAre(4, 0, 4));
  log(5, 5);
  for (const auto& [shard, store] : stores) store->destroy();
  volume->remove_shared(volume->shared.take_unheld());
  EXPECT_THAT(disk.list(), IsEmpty());
}

TEST_F(SharedTailTest, ACrashAtAnyMomentOfAMoveLosesNothing) {
  log(1, 4);
  const auto sound = disk.image();
  for (uint32_t changes = 0, crashed = true; crashed; ++changes) {
    disk.restore(sound);
    restart();
    crashed = false;
    disk.crash_after(changes, [&] { crashed = true; });
    volume->shared.condemn(sound.begin()->first);
    ASSERT_TRUE(empty_a_file(0));
    restart();
    disk.reopen();
    ASSERT_THAT(stored(), ElementsAre(4, 4, 4)) << "after " << changes;
  }
}

TEST_F(SharedTailTest, AnAppendThatWasRefusedCountsForNoShardAndHarmsNoLaterOne) {
  log(1, 2);
  disk.quota = disk.used_bytes() + 120;
  EXPECT_THROW(log(3, 3), DiskFull);
  EXPECT_THROW(log(3, 3), DiskFull);
  EXPECT_THAT(stored(), ElementsAre(2, 2, 2));
  EXPECT_EQ(shared_files().size(), 1);
  disk.quota = UINT64_MAX;
  log(3, 4);
  restart();
  EXPECT_THAT(stored(), ElementsAre(4, 4, 4));
}

}  // namespace
}  // namespace quorra::rank
