#include <gmock/gmock.h>

#include "rank/store/ledger_file.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::Lt;
using testing::SizeIs;

constexpr uint64_t kLogBytes = 1000;

void lengthen(SimulatedStudy& study, int entries) {
  while (entries-- > 0) study.submit({protocol::Fence{0, 9, std::string(200, 'x')}});
}

size_t ledger_file_bytes(const RankMachine& rank) {
  return rank.disk().image().at(rank::LedgerFile::kName).size();
}

TEST(LedgerSnapshots, NeitherEtcdNorARankKeepsOldEntries) {
  SimulatedStudy study({.ledger_log_bytes = kLogBytes});
  study.submit(std::vector<protocol::Operation>(20, protocol::Fence{0, 9, std::string(1000, 'x')}));
  lengthen(study, 500);
  EXPECT_THAT(study.etcd.peek_under("ledger/entries/"), SizeIs(Lt(50)));
  EXPECT_THAT(study.etcd.peek_under("ledger/large/"), IsEmpty());
  for (const RankMachine& rank : study.ranks) EXPECT_LT(ledger_file_bytes(rank), 500 * 20);
}

TEST(LedgerSnapshots, ARankOnAnOldOrEmptyDiskCatchesUpAndCanThenVouchForTheLedger) {
  for (const bool empty : {false, true}) {
    SimulatedStudy study({.ledger_log_bytes = kLogBytes});
    study.complete_runs(0, 1);
    const SimulatedDisk::Image old = empty ? SimulatedDisk::Image() : study.ranks[0].disk().image();
    study.complete_runs(1, 3);
    lengthen(study, 50);
    study.ranks[0].swap_disk(old);
    study.ranks[0].start();
    study.await_rest();

    study.cut_all_power();
    study.etcd.forget_everything();
    study.ranks[1].swap_disk({});
    study.start_all();
    EXPECT_THAT(study.query().manifest, ElementsAre(0, 1, 2));
    EXPECT_THAT(study.finish(study.launch(1)).reason, testing::HasSubstr("since epoch 2"));
  }
}

// Nothing else remembers here: the high-water mark knows only that the study has begun.
TEST(LedgerSnapshots, EtcdsSnapshotExposesDisksThatHaveAllGoneBack) {
  SimulatedStudy study({.ledger_log_bytes = kLogBytes, .high_water_mark_rises = false});
  study.complete_runs(0, 1);
  study.await_rest();
  std::vector<SimulatedDisk::Image> old;
  for (const RankMachine& rank : study.ranks) old.push_back(rank.disk().image());
  study.submit({protocol::Cancel{5}});
  lengthen(study, 50);
  study.cut_all_power();
  for (size_t rank = 0; rank < old.size(); ++rank) study.ranks[rank].swap_disk(old[rank]);
  study.start_all();
  EXPECT_EQ(study.state_of(5), protocol::RunState::kFailed);
}

TEST(LedgerSnapshots, ADamagedOneInEtcdIsReplacedFromTheRanks) {
  for (const char* prefix : {"ledger/snapshot", "ledger/parts/"}) {
    SimulatedStudy study({.ledger_log_bytes = kLogBytes});
    study.complete_runs(0, 2);
    lengthen(study, 50);
    study.world.run_for(5s);
    study.cut_all_power();
    study.etcd.flip_bit(prefix);
    study.start_all();
    study.complete_runs(2, 3);
    EXPECT_THAT(study.query().manifest, ElementsAre(0, 1, 2));
  }
}

TEST(LedgerSnapshots, ASoleRankLosesNothingWhereverPowerFailsAsItCondenses) {
  for (uint32_t changes = 0; changes < 40; ++changes) {
    SCOPED_TRACE(changes);
    SimulatedStudy study({.seed = changes, .ranks = 1, .replicas = 1, .ledger_log_bytes = 0});
    study.complete_runs(0, 2);
    RankMachine& rank = study.ranks[0];
    rank.disk().crash_after(changes, [&] {
      rank.node().kill();
      study.world.after(1ms, [&] {
        study.cut_all_power();
        study.etcd.forget_everything();
        study.start_all();
      });
    });
    for (RunId run = 2; run < 12; ++run) {
      study.submit({protocol::Cancel{run}});
      lengthen(study, 1);
    }
    for (RunId run = 2; run < 12; ++run)
      EXPECT_EQ(study.state_of(run), protocol::RunState::kFailed);
    EXPECT_THAT(study.query().manifest, ElementsAre(0, 1));
  }
}

}  // namespace
}  // namespace quorra::simulated
