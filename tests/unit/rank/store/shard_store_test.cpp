#include "rank/store/shard_store.h"

#include "rank/store/ledger_file.h"
#include "unit/rank/store/store_fixture.h"

namespace quorra::rank {
namespace {

using Misreading = simulated::SimulatedDisk::Misreading;

constexpr uint64_t kOneFilePerRecord = 1;

class ShardStoreTest : public StoreFixture {
 protected:
  ShardStoreTest() : StoreFixture(1) {}

  void log(Epoch epoch, ProposalId proposal, uint64_t file_limit) {
    const std::vector<Buffer> pieces = segment(SegmentKind::kRecord, 0, epoch, proposal);
    const SegmentHeader header = parse_header(kStudy, pieces[0].view());
    store->append({&header, 1}, pieces, file_limit);
  }
  void log_through(Epoch last, uint64_t file_limit) {
    for (Epoch epoch = 1; epoch <= last; ++epoch) log(epoch, proposal_of(epoch), file_limit);
  }
  void checkpoint(Epoch epoch) { write_checkpoint(*store, 0, epoch); }
  void truncate(std::vector<Epoch> pins, bool at_rest = false) {
    for (const std::string& name : store->truncate(state(), pins, at_rest)) disk.remove(name);
  }
  void restart() {
    disk.cut_power();
    auto stores = ShardStore::recover(volume, 1);
    store = stores.empty() ? std::make_shared<ShardStore>(volume, 0) : stores.at(0);
    volume.inherited.release();
  }

  Volume volume{disk, kStudy, 1};
  std::shared_ptr<ShardStore> store = std::make_shared<ShardStore>(volume, 0);
};

TEST_F(ShardStoreTest, WhatWasAppendedSurvivesAPowerCut) {
  log_through(5, kOneFile);
  restart();
  EXPECT_EQ(store->stored(state()), 5);
}

TEST_F(ShardStoreTest, ARecordOfAFailedProposalNeverCounts) {
  log_through(2, kOneFile);
  log(3, 999, kOneFile);
  log(4, proposal_of(4), kOneFile);
  EXPECT_EQ(store->stored(state()), 2);
}

TEST_F(ShardStoreTest, EveryFlippedBitIsFoundAtRestart) {
  log_through(2, kOneFile);
  const auto sound = disk.image();
  const auto& [name, contents] = *sound.begin();
  for (size_t bit = 0; bit < 8 * contents.size(); ++bit) {
    disk.restore(with_flipped_bit(sound, name, bit));
    restart();
    ASSERT_EQ(store->stored(state()), bit < 4 * contents.size() ? 0 : 1) << "bit " << bit;
  }
}

TEST_F(ShardStoreTest, ScrubbingFindsDamageAndLostFilesWithoutARestart) {
  log_through(4, kOneFilePerRecord);
  disk.flip_bit(store->record(4, proposal_of(4))->file_name());
  store->scrub();
  EXPECT_EQ(store->stored(state()), 3);
  disk.remove(store->record(2, proposal_of(2))->file_name());
  store->scrub();
  EXPECT_EQ(store->stored(state()), 1);
}

TEST_F(ShardStoreTest, WhatIsWrittenAfterALogWasCutShortSurvivesARestart) {
  log_through(3, kOneFile);
  const uint64_t whole = disk.used_bytes();
  for (size_t lost = 1; lost <= whole; ++lost) {
    disk.restore({});
    restart();
    log_through(3, kOneFile);
    disk.cut_short(disk.list().front(), lost);
    log(4, proposal_of(4), kOneFile);  // before the damage is found
    store->scrub();
    for (Epoch epoch = store->stored(state()) + 1; epoch <= 3; ++epoch)
      log(epoch, proposal_of(epoch), kOneFile);
    restart();
    ASSERT_EQ(store->stored(state()), 4) << lost << " bytes lost";
  }
}

TEST_F(ShardStoreTest, ARecordThatLacksItsEndHidesNoLaterOne) {
  log_through(2, kOneFile);
  const auto sound = disk.image();
  const auto& [name, contents] = *sound.begin();
  const size_t each = contents.size() / 2;
  for (size_t lost = 1; lost < each; ++lost) {
    auto damaged = sound;
    damaged[name].erase(damaged[name].begin() + each - lost, damaged[name].begin() + each);
    disk.restore(damaged);
    restart();
    ASSERT_TRUE(store->record(2, proposal_of(2))) << lost << " bytes lost";
  }
}

TEST_F(ShardStoreTest, WhatCouldNotBeReadIsKeptAndCountsAgainOnceItCanBe) {
  log_through(4, kOneFilePerRecord);
  for (const bool restarting : {false, true}) {
    disk.make_unreadable(store->record(2, proposal_of(2))->file_name());
    restarting ? restart() : store->scrub();
    EXPECT_EQ(store->stored(state()), 1);
    truncate({});
    disk.heal();
    store->scrub();
    EXPECT_EQ(store->stored(state()), 4);
  }
}

TEST_F(ShardStoreTest, ALogThatWasMisreadLongAgoIsKeptWhenItIsMisreadAgain) {
  log_through(8, kOneFile);
  const auto misread = [this](Epoch first, Epoch last) {
    disk.misreading = Misreading::kError;
    for (const SegmentPtr& record : store->records(state(), first - 1, last)) record->verify();
    truncate({});
    disk.misreading = {};
    store->scrub();
  };
  misread(1, 8);
  for (const Epoch epoch : {9, 10, 11}) commit(epoch), log(epoch, proposal_of(epoch), kOneFile);
  checkpoint(10);
  misread(11, 11);
  restart();
  EXPECT_EQ(store->stored(state()), 11);
}

TEST_F(ShardStoreTest, ACheckpointThatWasHalfWrittenGoesAtTheNextStart) {
  ShardStore::Draft draft = store->begin_checkpoint();
  store->extend(draft, {{segment(SegmentKind::kCheckpoint, 0, 2, proposal_of(2))[0]}});
  EXPECT_THAT(ShardStore::recover(volume, 1), testing::IsEmpty());
  EXPECT_THAT(disk.list(), testing::IsEmpty());
}

TEST_F(ShardStoreTest, APinOfNoRunsTakesNoOtherPinsPlace) {
  log_through(8, kOneFilePerRecord);
  for (const Epoch epoch : {2, 4, 6}) checkpoint(epoch);
  truncate({0, 3, 5});
  EXPECT_TRUE(store->recipe(state(), 3) && store->recipe(state(), 5));
}

TEST_F(ShardStoreTest, AStartThatMisreadsTheLedgerLeavesItAsItIs) {
  protocol::Ledger first(1), last(1);
  LedgerFile(disk, kStudy, "rank-0", first).write({1, ledger.excerpt_after({})});
  for (const Misreading way :
       {Misreading::kError, Misreading::kShort, Misreading::kZeros, Misreading::kWrongByte}) {
    protocol::Ledger misread(1);
    disk.misreading = way;
    EXPECT_THROW(LedgerFile(disk, kStudy, "rank-0", misread), DiskError);
  }
  disk.misreading = {};
  const LedgerFile file(disk, kStudy, "rank-0", last);
  EXPECT_EQ(last.head(), ledger.head());
}

TEST_F(ShardStoreTest, AnUnreadableFileGoesOnceALaterCheckpointHasReplacedIt) {
  log_through(1, kOneFilePerRecord);
  const std::string name = store->record(1, proposal_of(1))->file_name();
  disk.make_unreadable(name);
  restart();
  checkpoint(8);
  truncate({});
  EXPECT_THAT(disk.list(), testing::Contains(name)) << "it may have the records of 9 and 10";
  for (const Epoch epoch : {9, 10}) commit(epoch);
  checkpoint(10);
  truncate({});
  EXPECT_EQ(disk.list().size(), 1);
}

TEST_F(ShardStoreTest, AtRestAnUnreadableFileGoesOnlyIfTheOthersHoldTheWholeShard) {
  log_through(8, kOneFilePerRecord);
  const std::string name = store->record(8, proposal_of(8))->file_name();
  disk.make_unreadable(name);
  restart();
  truncate({}, true);
  EXPECT_THAT(disk.list(), testing::Contains(name)) << "nothing else has the record of 8";
  log(8, proposal_of(8), kOneFilePerRecord);
  truncate({}, false);
  EXPECT_THAT(disk.list(), testing::Contains(name)) << "it may have the record of 9";
  truncate({}, true);
  EXPECT_THAT(disk.list(), testing::Not(testing::Contains(name)));
  EXPECT_EQ(store->stored(state()), 8);
}

TEST_F(ShardStoreTest, ALedgerOfFormat7IsKeptUnderAnOwnerWhichThatFormatRefuses) {
  const auto frame_of = [](const auto&... members) {
    Bytes contents, frame;
    (Encoder(contents).put(members), ...);
    Encoder(frame).put(checksum(contents));
    Encoder(frame).put(contents);
    return frame;
  };
  const RankName rank = "rank-0";
  const Bytes owner = frame_of(uint64_t{kStudy}, rank);
  const Bytes update = frame_of(LedgerFile::Update{3, ledger.excerpt_after({})});
  const ByteView pieces[] = {owner, update};
  write_new_file(disk, LedgerFile::kName, pieces);
  for (int start = 0; start < 2; ++start) {
    protocol::Ledger recovered(1);
    EXPECT_EQ(LedgerFile(disk, kStudy, rank, recovered).recovered_promise(), 3);
    EXPECT_EQ(recovered.head(), ledger.head());
    Bytes first(owner.size());
    disk.open(LedgerFile::kName)->read(0, first);
    EXPECT_EQ(first, frame_of(uint64_t{kStudy + 900}, rank));
  }
}

TEST_F(ShardStoreTest, AnUnreadableLedgerIsSetAsideAndTakenBackIfItIsStillWanted) {
  const auto start = [&] {
    protocol::Ledger recovered(1);
    const LedgerFile file(disk, kStudy, "rank-0", recovered);
    return std::pair(recovered.head().index, file.recovered_promise());
  };
  { const LedgerFile first(disk, kStudy, "rank-0", ledger); }
  disk.make_unreadable(LedgerFile::kName);
  protocol::Ledger empty(1);
  LedgerFile second(disk, kStudy, "rank-0", empty);
  second.write({.promised = 7});
  second.check_present();
  EXPECT_THAT(start(), testing::Pair(0, 7));

  disk.heal();
  EXPECT_THROW(second.check_present(), DiskError);
  EXPECT_THAT(start(), testing::Pair(ledger.head().index, 7));
  LedgerFile(disk, kStudy, "rank-0", empty).remove_set_aside();
  EXPECT_EQ(empty.head(), ledger.head());
  EXPECT_THAT(disk.list(), testing::ElementsAre(LedgerFile::kName));
}

TEST_F(ShardStoreTest, ALedgerThatAloneIsMisreadComesBackWhole) {
  protocol::Ledger first(1);
  LedgerFile(disk, kStudy, "rank-0", first).write({1, ledger.excerpt_after({})});
  disk.misread_prefix = LedgerFile::kName;
  for (Term term = 2; const Misreading way : simulated::SimulatedDisk::kMisreadings) {
    SCOPED_TRACE(static_cast<int>(way));
    disk.misreading = way;
    protocol::Ledger misread(1), again(1), last(1);
    LedgerFile(disk, kStudy, "rank-0", misread).write({.promised = ++term});
    LedgerFile running(disk, kStudy, "rank-0", again);
    running.write({.promised = ++term});
    disk.misreading = {};
    EXPECT_THROW(running.check_present(), DiskError) << "it should start again";
    LedgerFile restarted(disk, kStudy, "rank-0", last);
    EXPECT_EQ(restarted.recovered_promise(), term);
    ASSERT_EQ(last.head(), ledger.head());
    restarted.remove_set_aside();
    EXPECT_THAT(disk.list(), testing::ElementsAre(LedgerFile::kName));
  }
}

TEST_F(ShardStoreTest, ALedgerThatWasCutShortBetweenTwoFramesIsNotBelieved) {
  LedgerFile file(disk, kStudy, "rank-0", ledger);
  const uint64_t before = file.bytes();
  file.write({.promised = 7});
  disk.cut_short(LedgerFile::kName, file.bytes() - before);
  EXPECT_THROW(file.check_present(), DiskError);
  EXPECT_THROW(file.write({.promised = 8}), DiskError);
}

TEST_F(ShardStoreTest, ALedgerInTheSpareFileKeepsWhatWasSyncedThroughACrashAtAnyMoment) {
  const auto take_spare = [&](const std::string& name) -> std::shared_ptr<File> {
    disk.rename("spare", name);
    return disk.open(name);
  };
  disk.can_reserve = false;
  { const LedgerFile first(disk, kStudy, "rank-0", ledger); }
  simulated::SimulatedDisk::Image image = disk.image();
  image["spare"] = filler(0, image[LedgerFile::kName].size() + 1000);
  for (uint32_t changes = 0; changes < 200; ++changes) {
    disk.restore(image);
    disk.quota = 0;
    bool crashed = false;
    Term synced = 0;
    {
      protocol::Ledger recovered(1);
      LedgerFile file(disk, kStudy, "rank-0", recovered, 0, take_spare);
      const Term first = file.recovered_promise() + 1;
      ASSERT_THAT(disk.list(), testing::Not(testing::Contains("spare")));
      disk.crash_after(changes % 20, [&] { crashed = true; });
      for (Term term = first; term < first + 5; ++term) {
        file.write({.promised = term});
        if (!crashed) synced = term;
      }
      file.check_present();
      file.scrub();
    }
    disk.cut_power();
    protocol::Ledger recovered(1);
    EXPECT_GE(LedgerFile(disk, kStudy, "rank-0", recovered).recovered_promise(), synced);
    EXPECT_EQ(recovered.head(), ledger.head());
  }
}

TEST_F(ShardStoreTest, AFullDiskCostsNoPartOfALedgerThatSeemedOlder) {
  protocol::Ledger first(1), older(1), last(1);
  LedgerFile(disk, kStudy, "rank-0", first).write({1, ledger.excerpt_after({})});
  disk.lie = {simulated::SimulatedDisk::Lie::kOlderSize};
  LedgerFile file(disk, kStudy, "rank-0", older);
  ASSERT_EQ(older.head().index, 0);
  disk.quota = 0;
  EXPECT_THROW(file.write({.promised = 2}), DiskFull);
  disk.lie = {};
  disk.quota = UINT64_MAX;
  const LedgerFile restarted(disk, kStudy, "rank-0", last);
  EXPECT_EQ(last.head(), ledger.head());
}

TEST_F(ShardStoreTest, AnOlderLedgerOfTheSameSizeIsNotBelieved) {
  const Bytes noise = filler(0, 100'000);
  const ByteView pieces[] = {noise};
  write_new_file(disk, "spare", pieces);
  disk.quota = 0;
  LedgerFile file(disk, kStudy, "rank-0", ledger, 0, [&](const std::string& name) {
    disk.rename("spare", name);
    return disk.open(name);
  });
  const Bytes older = disk.image().at(LedgerFile::kName);
  file.write({.promised = 7});
  disk.open(LedgerFile::kName)->overwrite(0, older);
  EXPECT_THROW(file.check_present(), DiskError);
  EXPECT_THROW(file.write({.promised = 8}), DiskError);
}

TEST_F(ShardStoreTest, ARecordWhoseSyncFailedIsNotBelievedAfterARestart) {
  log_through(1, kOneFile);
  disk.failing_syncs = true;
  EXPECT_THROW(log(2, proposal_of(2), kOneFile), DiskError);
  disk.failing_syncs = false;
  EXPECT_EQ(ShardStore::recover(volume, 1).at(0)->stored(state()), 1);
}

TEST_F(ShardStoreTest, TruncationKeepsOnlyWhatThePresentAndThePinsNeed) {
  log_through(8, kOneFilePerRecord);
  checkpoint(2);
  checkpoint(6);
  truncate({3});
  restart();
  EXPECT_EQ(store->stored(state()), 8);
  EXPECT_TRUE(store->recipe(state(), 3));
  EXPECT_FALSE(store->recipe(state(), 4));
  truncate({});
  EXPECT_EQ(disk.list().size(), 3);
}

// Each epoch has one run.
class ArchiveTest : public ShardStoreTest {
 protected:
  ArchiveTest() { volume.keeping_shards = 1; }

  void archive(Epoch after, Epoch through) {
    const Buffer values = Buffer::copy_of(bytes_of("one run's values"));
    std::vector<Buffer> pieces(through - after + 1, values);
    pieces[0] =
        segment_preface(kStudy, {SegmentKind::kArchive, 0, through, proposal_of(through), through},
                        std::vector(through - after, Section::of(values.view())));
    const SegmentHeader header = parse_header(kStudy, pieces[0].view());
    store->archive({&header, 1}, pieces);
  }
};

TEST_F(ArchiveTest, ACheckpointCountsOnlyOnceEveryEarlierValueIsArchived) {
  checkpoint(6);
  archive(0, 2);
  archive(4, 6);
  truncate({});
  EXPECT_EQ(store->stored(state()), 0);
  archive(1, 4);  // as another primary cut them
  EXPECT_EQ(store->stored(state()), 6);
  EXPECT_EQ(store->archives(state(), 2).size(), 2);
}

TEST_F(ArchiveTest, AnyFlippedBitCostsOneArchive) {
  for (const Epoch epoch : {2, 4, 6}) archive(epoch - 2, epoch);
  const auto sound = disk.image();
  const auto& [name, contents] = *sound.begin();
  for (size_t bit = 0; bit < 8 * contents.size(); ++bit) {
    disk.restore(with_flipped_bit(sound, name, bit));
    restart();
    const Epoch before = 2 * (bit / 8 / (contents.size() / 3));
    ASSERT_EQ(store->archived(state()), before) << "bit " << bit;
    archive(before, before + 2);
    ASSERT_EQ(store->archived(state()), 6) << "bit " << bit;
  }
}

TEST_F(ArchiveTest, TheRepairOfOneThatWasCutShortSurvivesARestart) {
  archive(0, 4);
  disk.cut_short(disk.list().front(), 1);
  store->scrub();
  ASSERT_EQ(store->archived(state()), 0);
  archive(0, 4);
  restart();
  EXPECT_EQ(store->archived(state()), 4);
}

TEST_F(ArchiveTest, NeitherRestartsNorRepeatsAddToTheFiles) {
  for (Epoch epoch = 1; epoch <= 8; ++epoch) {
    archive(epoch - 1, epoch);
    const uint64_t bytes = disk.used_bytes();
    restart();
    archive(epoch - 1, epoch);
    EXPECT_EQ(disk.used_bytes(), bytes);
  }
  EXPECT_EQ(store->archived(state()), 8);
  EXPECT_EQ(disk.list().size(), 1);
}

TEST_F(ArchiveTest, OneThatSeemedShortAtAStartIsNotWrittenOver) {
  for (const Epoch epoch : {2, 4, 6}) archive(epoch - 2, epoch);
  disk.lie = {simulated::SimulatedDisk::Lie::kOlderSize};
  store = ShardStore::recover(volume, 1).at(0);
  ASSERT_EQ(store->archived(state()), 2);
  archive(2, 3);
  truncate({});
  disk.lie = {};
  restart();
  EXPECT_EQ(store->archived(state()), 6);
}

TEST_F(ArchiveTest, ARepairOfAnyLengthGoesIfTheFaultPasses) {
  for (Epoch epoch = 1; epoch <= 8; ++epoch) archive(epoch - 1, epoch);
  const uint64_t once = disk.used_bytes();
  for (Epoch repaired = 1; repaired <= 6; ++repaired) {
    disk.restore({});
    restart();
    for (Epoch epoch = 1; epoch <= 6; ++epoch) archive(epoch - 1, epoch);
    for (const Epoch next : {7, 8}) {
      disk.misreading = Misreading::kError;
      store->scrub();
      for (Epoch epoch = 1; epoch <= repaired; ++epoch) archive(epoch - 1, epoch);
      disk.misreading = {};
      store->scrub();
      archive(next - 1, next);
      truncate({});
    }
    EXPECT_EQ(store->archived(state()), 8);
    EXPECT_EQ(disk.used_bytes(), once) << repaired << " were repaired";
  }
}

TEST_F(ArchiveTest, NoSeriesOfMisreadingsCostsThePresentOrAPin) {
  log_through(8, kOneFilePerRecord);
  for (const Epoch epoch : {2, 4, 6}) archive(epoch - 2, epoch), checkpoint(epoch);
  const auto sound = disk.image();
  for (int trial = 0; trial < 2000; ++trial) {
    disk.restore(sound);
    restart();
    const std::vector<Epoch> pins{world.between(1, 8), world.between(1, 8)};
    for (int step = 0; step < 8; ++step) {
      disk.misreading = world.pick(simulated::SimulatedDisk::kMisreadings);
      const std::vector<std::string> names = disk.list();
      ASSERT_FALSE(names.empty());
      disk.misread_prefix = world.chance(0.3) ? "" : world.pick(names);
      world.chance(0.3) ? restart() : store->scrub();
      truncate(pins, world.chance(0.5));
    }
    disk.misreading = {};
    world.chance(0.5) ? restart() : store->scrub();
    ASSERT_EQ(store->stored(state()), 8) << "trial " << trial;
    for (const Epoch pin : pins) ASSERT_TRUE(store->recipe(state(), pin)) << "trial " << trial;
  }
}

TEST_F(ShardStoreTest, AnotherStudysFilesCountForNothing) {
  log_through(3, kOneFile);
  volume.study_id = kStudy + 1;
  restart();
  EXPECT_EQ(store->stored(state()), 0);
}

TEST_F(ShardStoreTest, TheLedgerFileSurvivesAPowerCutAndBelongsToOneRank) {
  protocol::Ledger first{1}, second{1}, third{1};
  LedgerFile(disk, kStudy, "rank-0", first).write({7, ledger.excerpt_after({})});
  disk.cut_power();
  EXPECT_EQ(LedgerFile(disk, kStudy, "rank-0", second).recovered_promise(), 7);
  EXPECT_EQ(second.head(), ledger.head());
  EXPECT_THROW(LedgerFile(disk, kStudy, "rank-1", third), UserError);
  EXPECT_THROW(LedgerFile(disk, kStudy + 1, "rank-0", third), UserError);
}

}  // namespace
}  // namespace quorra::rank
