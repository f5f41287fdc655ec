// Kept values are only on disk, so no memory can restore them. A snapshot includes them, and the
// checker compares each with what the counted attempt sent.
#include <gmock/gmock.h>

#include "rank/store/ledger_file.h"
#include "sim/autopsy.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

TEST(KeptValues, OutlastTheLogAndAPowerCutWithNoTraceOfADeadRun) {
  SimulatedStudy study(
      {.runs = 40, .fields = 2, .keep_values = true, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 20);
  study.start_run(20, 2).node().kill();
  study.complete_runs(21, 40);
  const Snapshot before = study.query();
  study.await_rest();

  study.cut_all_power();
  study.start_all();

  EXPECT_EQ(study.query().maps, before.maps);
  EXPECT_GT(before.maps.size(), 39 * study.layout.run_bytes({0, study.layout.shards()}));
}

TEST(KeptValues, ASpentBudgetStopsAcknowledgmentsEvenAfterAPowerCut) {
  for (const double ratio : {0.01, 100.0}) {  // whether they are in archives or in records
    Shape shape{.ranks = 2,
                .runs = 20,
                .shard_cells = 256,
                .keep_values = true,
                .checkpoint_log_ratio = ratio};
    shape.kept_disk = 10 * shape.layout().kept_bytes({0, shape.shards});
    SimulatedStudy study(shape);
    study.complete_runs(0, 10);
    study.query();
    study.await_rest();
    study.cut_all_power();
    study.start_all();

    Solver& waiting = study.launch(10);
    study.world.run_for(600s);

    EXPECT_THAT(study.complaint(), testing::HasSubstr("server.kept_disk"));
    EXPECT_EQ(study.query().manifest.size(), 10);
    study.lift_kept_disk();
    EXPECT_TRUE(study.finish(waiting).counted);
  }
}

TEST(KeptValues, ADamagedPrimaryIsRepairedFromItsBackupBeforeThatIsLost) {
  for (uint64_t seed = 1; seed <= 10; ++seed) {
    SimulatedStudy study({.seed = seed, .keep_values = true, .checkpoint_log_ratio = 0.1});
    study.complete_runs(0, 8);
    const Snapshot before = study.query();
    SimulatedDisk& disk = study.ranks[0].disk();
    study.checker.harm(study.ranks[0]);
    for (const std::string& name : disk.list()) disk.flip_bit(name);
    study.await_rest();
    // A rank that restarted to repair its ledger has its vote back only some milliseconds later.
    study.await(
        "its vote", [&] { return study.status().fully_replicated; }, 5s);

    study.checker.harm(study.ranks[1]);
    study.ranks[1].swap_disk({});

    EXPECT_EQ(study.query().maps, before.maps) << "seed " << seed;
  }
}

TEST(KeptValues, ADrainDownToOneCopyLeavesASoundOne) {
  for (const size_t stays : {0, 1}) {
    SimulatedStudy study({.ranks = 2,
                          .ranks_per_host = 2,
                          .may_keep_one_copy = true,
                          .shards = 24,
                          .keep_values = true,
                          .checkpoint_log_ratio = 0.1});
    study.complete_runs(0, 8);
    const Snapshot before = study.query();
    study.await_rest();
    SimulatedDisk& disk = study.ranks[stays].disk();
    study.checker.harm(study.ranks[stays]);
    for (const std::string& name : disk.list()) {
      if (name.starts_with("shard")) disk.flip_bit(name);
    }

    RankMachine& leaves = study.ranks[1 - stays];
    study.submit({protocol::Drain{leaves.name(), true}});
    study.await("the drain", [&] { return leaves.retired(); });
    study.ranks[stays].start();

    EXPECT_EQ(study.query().maps, before.maps);
  }
}

TEST(KeptValues, ADrainDownToOneRankLeavesASoundLedger) {
  for (const size_t stays : {0, 1}) {
    SimulatedStudy study({.ranks = 2,
                          .ranks_per_host = 2,
                          .may_keep_one_copy = true,
                          .keep_values = true,
                          .checkpoint_log_ratio = 0.1});
    study.complete_runs(0, 8);
    const Snapshot before = study.query();
    study.await_rest();
    RankMachine& last = study.ranks[stays];
    study.checker.harm(last);
    last.disk().flip_bit(rank::LedgerFile::kName);
    const Bytes damaged = last.disk().image().at(rank::LedgerFile::kName);

    RankMachine& leaves = study.ranks[1 - stays];
    study.submit({protocol::Drain{leaves.name(), true}});
    study.await("the drain", [&] { return leaves.retired(); });

    const Bytes left = last.disk().durable_image().at(rank::LedgerFile::kName);
    EXPECT_FALSE(text_of(left).starts_with(text_of(damaged))) << "it has not been rewritten";
    EXPECT_EQ(study.query().maps, before.maps);
  }
}

TEST(KeptValues, ADrainWithOneReplicaLeavesASoundLedger) {
  for (const size_t stays : {0, 1}) {
    SimulatedStudy study(
        {.ranks = 2, .replicas = 1, .keep_values = true, .checkpoint_log_ratio = 0.1});
    study.complete_runs(0, 8);
    const Snapshot before = study.query();
    study.await_rest();
    RankMachine& last = study.ranks[stays];
    study.checker.harm(last);
    last.disk().flip_bit(rank::LedgerFile::kName);
    const Bytes damaged = last.disk().image().at(rank::LedgerFile::kName);

    RankMachine& leaves = study.ranks[1 - stays];
    study.submit({protocol::Drain{leaves.name(), true}});
    study.await("the drain", [&] { return leaves.retired(); });

    const Bytes left = last.disk().durable_image().at(rank::LedgerFile::kName);
    EXPECT_FALSE(text_of(left).starts_with(text_of(damaged))) << "it has not been rewritten";
    EXPECT_EQ(study.query().maps, before.maps);
  }
}

TEST(KeptValues, AnArchiveThatCannotBeReadIsRepairedInAnotherFile) {
  SimulatedStudy study(
      {.ranks = 2, .runs = 40, .shards = 1, .keep_values = true, .checkpoint_log_ratio = 0.01});
  study.complete_runs(0, 40);
  const Snapshot maps = study.query();
  study.await_rest();
  for (RankMachine& rank : study.ranks) {
    study.checker.harm(rank);
    ASSERT_THAT(rank.disk().list(), testing::Contains(testing::EndsWith(".archive")));
    for (const std::string& name : rank.disk().list()) {
      if (name.ends_with(".archive")) rank.disk().make_unreadable(name);
    }
    const uint64_t before = rank.disk().used_bytes();
    study.world.run_for(60s);
    EXPECT_LT(rank.disk().used_bytes(), 3 * before);
    study.await_rest();
  }
  EXPECT_EQ(study.query().maps, maps.maps);
}

// A run counts by its handoffs, while the primary loads. The primary's record of it is then
// damaged, before the backup has that. The primary has the epoch in memory, and the handoffs have
// its values.
void damage_a_record_that_only_a_handoff_backs_up(bool keep_values) {
  SimulatedStudy study(
      {.ranks = 2, .shards = 1, .keep_values = keep_values, .checkpoint_log_ratio = 1e6});
  study.complete_runs(0, 3);
  study.await_rest();
  const bool first_leads =
      study.try_view(1s).value().holders[0].front() == study.ranks[0].node().address();
  RankMachine& primary = study.ranks[first_leads ? 0 : 1];
  RankMachine& backup = study.ranks[first_leads ? 1 : 0];
  const SimulatedDisk::Image before = primary.disk().image();
  primary.node().load_delay = 10s;
  primary.start();
  study.complete_runs(3, 4);
  ASSERT_TRUE(backup.keeps_handoffs());
  backup.kill();
  primary.node().load_delay = {};
  study.world.run_for(15s);  // the primary folds that run from its own handoff

  study.checker.harm(primary);
  for (const std::string& name : primary.disk().list()) {
    if (name.starts_with("shard-") && !before.contains(name)) primary.disk().flip_bit(name);
  }
  study.world.run_for(20s);  // the scrubber finds it
  backup.start();

  study.complete_runs(4, 6);
  EXPECT_EQ(study.query().manifest.size(), 6);
  study.await_rest();
}

TEST(KeptValues, ADamagedRecordIsMadeAgainFromItsHandoff) {
  damage_a_record_that_only_a_handoff_backs_up(true);
}

TEST(KeptValues, WithoutThemADamagedRecordIsMadeGoodFromMemory) {
  damage_a_record_that_only_a_handoff_backs_up(false);
}

}  // namespace
}  // namespace quorra::simulated
