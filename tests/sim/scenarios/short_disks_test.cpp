// A rank that is short of disk stays up and serves its maps, and room anywhere frees the study.
#include <gmock/gmock.h>

#include "rank/store/ledger_file.h"
#include "sim/known_issue.h"
#include "sim/last_fault.h"
#include "sim/simulated_study.h"

namespace quorra::simulated {
namespace {

using testing::Ge;
using testing::SizeIs;

void await_disks_named(SimulatedStudy& study) {
  study.await("the disks to be named",
              [&] { return study.complaint().find("room on the disks") != std::string::npos; });
}

void free_disks(SimulatedStudy& study) {
  for (RankMachine& rank : study.ranks) rank.disk().capacity = rank.disk().quota = UINT64_MAX;
}

void expect_ranks_stay_up(SimulatedStudy& study) {
  for (int second = 0; second < 60; ++second) {
    study.world.run_for(1s);
    for (RankMachine& rank : study.ranks) ASSERT_TRUE(rank.node().running());
  }
}

TEST(ShortDisks, SpentQuotaLeavesMapsEvenAfterARestart) {
  SimulatedStudy study({.ranks = 2, .disk_reserve = 20'000, .disk_spare = 4000});
  study.complete_runs(0, 3);
  study.world.run_for(10s);
  for (RankMachine& rank : study.ranks) rank.disk().quota = rank.disk().used_bytes();
  Solver& solver = study.launch(3);
  await_disks_named(study);
  expect_ranks_stay_up(study);
  for (RankMachine& rank : study.ranks) {
    rank.node().kill();
    rank.start();
  }
  EXPECT_THAT(study.query().manifest, SizeIs(3));

  for (RankMachine& rank : study.ranks) rank.disk().quota = UINT64_MAX;
  study.finish(solver);
  study.complete_runs(4, 10);
  study.await_rest();
}

TEST(ShortDisks, ThreeCopiesLeaveAFullThirdHostAndReturnWhenItHasRoom) {
  SimulatedStudy study({.ranks = 6, .ranks_per_host = 2, .replicas = 3, .disk_reserve = 20'000});
  const auto shards_on_third_host = [&] {
    uint32_t shards = 0;
    for (const coordinator::RankHealth& rank : study.status().ranks)
      shards += rank.card.host == study.shape.host_of_rank(4) ? rank.primaries + rank.backups : 0;
    return shards;
  };
  study.complete_runs(0, 3);
  // Their ledgers still have room, so they have not failed.
  for (const size_t i : {4, 5})
    study.ranks[i].disk().capacity = study.ranks[i].disk().used_bytes() + 15'000;
  study.world.run_for(2s);
  Solver& solver = study.launch(3);
  study.await(
      "the acknowledgment", [&] { return solver.counted(); }, 10s);
  study.await("the shards to leave", [&] { return shards_on_third_host() == 0; });
  study.complete_runs(4, 8);

  free_disks(study);
  study.await("them to return", [&] { return shards_on_third_host() == study.layout.shards(); });
  study.complete_runs(8, 10);
  EXPECT_THAT(study.query().manifest, SizeIs(10));
  study.await_rest();
}

TEST(ShortDisks, RankMayFailJustAfterAnothersQuotaIsLifted) {
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    SimulatedStudy study(
        {.seed = seed, .ranks = uint32_t(3 + seed % 2), .coordinators = 1, .runs = 4});
    study.complete_runs(0, 3);
    SimulatedDisk& disk = study.ranks[0].disk();
    disk.quota = disk.used_bytes();
    study.complete_runs(3, 4);
    const Time refused = disk.refused_at;
    study.await("another try", [&] { return disk.refused_at > refused; });
    disk.quota = UINT64_MAX;
    EXPECT_NO_THROW(fail_one_node_for_good(study)) << "seed " << seed;
  }
}

TEST(ShortDisks, RanksStartWithoutAByteToSpareAndAreNamed) {
  SimulatedStudy study({.ranks = 3});
  study.complete_runs(0, 3);
  for (RankMachine& rank : study.ranks) {
    rank.disk().quota = 0;
    rank.node().kill();
    rank.start();
  }
  await_disks_named(study);
  expect_ranks_stay_up(study);

  for (RankMachine& rank : study.ranks) rank.disk().quota = UINT64_MAX;
  study.complete_runs(3, 10);
  study.cut_all_power();
  study.start_all();
  EXPECT_THAT(study.query().manifest, SizeIs(10));
}

// Somebody else takes every byte, and whatever is freed.
TEST(ShortDisks, NewLeadersShowMapsOnWhollyFullDisks) {
  SimulatedStudy study({.ranks = 3, .disk_reserve = 20'000, .disk_spare = 20'000});
  study.complete_runs(0, 3);
  for (RankMachine& rank : study.ranks) rank.disk().quota = 0;
  Solver& solver = study.launch(3);
  await_disks_named(study);
  expect_ranks_stay_up(study);
  for (int round = 0; round < 3; ++round) {
    study.cut_all_power();
    study.start_all();
    EXPECT_THAT(study.query().manifest, SizeIs(3));
    study.world.run_for(100s);
  }

  for (RankMachine& rank : study.ranks) rank.disk().quota = UINT64_MAX;
  study.finish(solver);
  study.complete_runs(4, 10);
  study.await_rest();
}

TEST(ShortDisks, NewLeadersShowMapsWhereNoRoomCanBeSetAside) {
  for (const uint32_t ranks : {1, 2, 3, 5}) {
    for (const uint32_t with_room : {0, 1}) {
      SCOPED_TRACE(testing::Message() << ranks << " ranks, " << with_room << " with room");
      SimulatedStudy study({.ranks = ranks, .replicas = std::min(ranks, 2u)});
      study.complete_runs(0, 3);
      study.world.run_for(5s);
      for (uint32_t i = with_room; i < ranks; ++i) study.ranks[i].disk().quota = 0;
      Solver& solver = study.launch(3);
      study.world.run_for(5s);
      const Snapshot before = study.query();
      for (const bool etcd_forgets : {false, true, false}) {
        study.leader()->start();
        if (etcd_forgets) study.etcd.forget_everything();
        study.world.run_for(30s);
        EXPECT_EQ(study.query().maps, before.maps);
      }

      free_disks(study);
      if (!study.finish(solver).counted) study.complete_runs(3, 4);
      study.complete_runs(4, 6);
      study.await_rest();
    }
  }
}

// The others have gone on without the full rank. It has no way to know, so its word is not enough.
TEST(ShortDisks, FullRankDoesNotVouchForAStudyThatHasLeftItBehind) {
  for (const bool old_disk : {false, true}) {
    SimulatedStudy study({.ranks = 3, .high_water_mark_rises = false});
    study.complete_runs(0, 3);
    study.world.run_for(5s);
    study.fabric.isolate(study.ranks[0].node().address());
    const SimulatedDisk::Image old = study.ranks[1].disk().durable_image();
    study.complete_runs(3, 4);

    for (CoordinatorMachine& machine : study.coordinators) machine.node().cut_power();
    study.etcd.forget_everything();
    study.world.run_for(10s);  // it gives up its link, and so never gets what was on the way
    study.fabric.heal();
    study.ranks[1].cut_power();
    study.ranks[2].cut_power();
    if (old_disk) {
      study.checker.harm(study.ranks[1]);
      study.ranks[1].swap_disk(old);
    }
    for (RankMachine& rank : study.ranks) rank.disk().quota = 0;
    if (old_disk) study.ranks[1].start();
    study.coordinators[0].start();
    EXPECT_FALSE(study.try_view(30s));

    free_disks(study);
    study.start_all();
    EXPECT_THAT(study.query().manifest, SizeIs(4));
  }
}

// The checker judges every view, while leaders come and go and the ledgers fill at any moment.
TEST(ShortDisks, NoLeaderShowsAnOldLedgerAsDisksFillAndEmpty) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStudy study({.seed = seed,
                          .ranks = uint32_t(2 + seed % 4),
                          .coordinators = 3,
                          .runs = 30,
                          .high_water_mark_rises = false});
    World& world = study.world;
    study.complete_runs(0, 2);
    for (RunId run = 2; run < 24; ++run) {
      study.launch(run);
      world.run_for(world.below(world.chance(0.5) ? 30 : 1000) * 1ms);
      study.fabric.heal();
      for (RankMachine& rank : study.ranks) {
        rank.disk().quota = world.chance(0.6) ? 0 : UINT64_MAX;
        if (world.chance(0.1)) study.fabric.isolate(rank.node().address());
        if (world.chance(0.05)) rank.start();
      }
      if (world.chance(0.3)) study.etcd.forget_everything();
      if (CoordinatorMachine* leader = study.leader(); leader && world.chance(0.6)) leader->start();
      study.try_view(8s);
    }
    study.fabric.heal();
    free_disks(study);
    study.complete_runs(24, 26);
    study.query();
  }
}

// Every byte is taken, and whatever is freed.
void fill_disks(SimulatedStudy& study) {
  for (RankMachine& rank : study.ranks) rank.disk().quota = 0;
}

void restart_as_on_nfs(SimulatedStudy& study) {
  for (RankMachine& rank : study.ranks) rank.disk().can_reserve = false;
  study.cut_all_power();
  study.start_all();
}

TEST(ShortDisks, StudyResumesToShowMapsWhereNoRoomCanBeSetAside) {
  SimulatedStudy study({.ranks = 3, .disk_spare = 20'000});
  restart_as_on_nfs(study);
  study.complete_runs(0, 3);
  fill_disks(study);
  Solver& solver = study.launch(3);
  await_disks_named(study);
  for (int round = 0; round < 4; ++round) {
    study.cut_all_power();
    // Once there is room for a new ledger file, but not for a spare one too.
    for (RankMachine& rank : study.ranks)
      rank.disk().quota = round == 2 ? rank.disk().used_bytes() + 10'000 : 0;
    study.start_all();
    study.world.run_for(10s);
    fill_disks(study);
    EXPECT_THAT(study.query().manifest, SizeIs(Ge(3)));
  }

  free_disks(study);
  study.finish(solver);
  study.complete_runs(4, 10);
  study.await_rest();
}

// Some ranks have the leader's last entry, and none knows whether it was published.
TEST(ShortDisks, MapsAreShownThoughTheLeaderDiesJustAsTheDisksFill) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStudy study({.seed = seed, .ranks = 3, .disk_spare = 20'000});
    restart_as_on_nfs(study);
    study.complete_runs(0, 3);
    Solver& solver = study.launch(3);
    const auto has_the_run = [&] {
      protocol::Ledger ledger(study.layout.shards());
      RankMachine& rank = study.ranks[0];
      rank::LedgerFile::read(rank.disk().durable_image().at(rank::LedgerFile::kName), kStudyId,
                             rank.name(), ledger);
      return ledger.appended().at(ledger.appended().epoch()).runs == 4;
    };
    while (!has_the_run()) study.world.run_for(100us);
    fill_disks(study);
    study.leader()->start();
    EXPECT_THAT(study.query().manifest, SizeIs(Ge(3)));

    free_disks(study);
    if (!study.finish(solver).counted) study.complete_runs(3, 4);
    study.cut_all_power();
    study.start_all();
    EXPECT_THAT(study.query().manifest, SizeIs(4));
  }
}

// A rank cannot tell a machine that has rebooted from one that is frozen, so it needs a new file.
TEST(ShortDisks, MapsAreShownAfterARebootOnWhollyFullDisks) {
  SimulatedStudy study({.ranks = 3, .disk_spare = 20'000});
  study.complete_runs(0, 3);
  study.cut_all_power();
  fill_disks(study);
  for (RankMachine& rank : study.ranks) rank.disk().late_writes = true;
  study.start_all();
  EXPECT_THAT(study.query().manifest, SizeIs(3));
}

TEST(ShortDisks, MapsAreShownAfterASecondRebootOnWhollyFullSharedDisks) {
  known_issue("a spare file serves once", "no maps: room on the disks", [] {
    SimulatedStudy study({.ranks = 3, .disk_spare = 20'000});
    study.complete_runs(0, 3);
    fill_disks(study);
    for (RankMachine& rank : study.ranks) rank.disk().late_writes = true;
    for (int reboot = 0; reboot < 2; ++reboot) {
      study.cut_all_power();
      study.start_all();
      study.query();
    }
  });
}

TEST(ShortDisks, SpareFileIsKeptUntilTheLedgerNeedsItWhereOverwritingTakesRoom) {
  SimulatedStudy study({.ranks = 3, .disk_spare = 20'000});
  for (RankMachine& rank : study.ranks) rank.disk().copies_on_write = true;
  restart_as_on_nfs(study);
  study.complete_runs(0, 3);
  study.cut_all_power();
  for (RankMachine& rank : study.ranks) rank.disk().quota = rank.disk().used_bytes();
  study.start_all();
  EXPECT_THAT(study.query().manifest, SizeIs(3));
}

TEST(ShortDisks, StudyResumesToShowMapsWhereNotAByteCanBeWritten) {
  known_issue("ranks that have rebooted must write before they are believed",
              "no maps: room on the disks", [] {
                SimulatedStudy study({.ranks = 3});
                study.complete_runs(0, 3);
                study.cut_all_power();
                for (RankMachine& rank : study.ranks) rank.disk().quota = 0;
                study.start_all();
                study.query();
              });
}

TEST(ShortDisks, MapsAreShownThoughADiskThatEveryQuorumNeedsFillsJustBeforeACommit) {
  SimulatedStudy study({.ranks = 3, .replicas = 3});
  restart_as_on_nfs(study);
  study.complete_runs(0, 3);
  study.await_rest();
  const auto checker = study.fabric.on_send;
  study.fabric.on_send = [&study, checker](const Node& from, const Address& to, ByteView head,
                                           auto& payload) {
    checker(from, to, head, payload);
    const wire::Message message = decode<wire::Message>(head);
    const auto* entries = std::get_if<wire::Entries>(&message);
    if (!entries) return;
    for (const protocol::Entry& entry : entries->excerpt.entries) {
      for (const protocol::Operation& operation : entry.operations) {
        if (std::holds_alternative<protocol::Commit>(operation)) study.ranks[2].disk().quota = 0;
      }
    }
  };
  study.launch(3);
  study.world.run_for(10s);
  study.leader()->start();
  study.query();
}

// The ranks go on in a file of which a part was never stored.
TEST(ShortDisks, RoomThatIsRefusedOnlyAtTheSyncLosesNothing) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SimulatedStudy study({.seed = seed, .keep_values = seed % 2 == 0, .disk_spare = 4000});
    study.complete_runs(0, 3);
    for (RunId run = 3; run < 9; ++run) {
      Solver& solver = study.launch(run);
      study.world.run_for(study.world.below(100) * 1ms);
      for (RankMachine& rank : study.ranks) rank.disk().full_at_sync = study.world.chance(0.7);
      study.world.run_for(study.world.below(8000) * 1ms);
      for (RankMachine& rank : study.ranks) ASSERT_TRUE(rank.node().running()) << "seed " << seed;
      if (run % 2 == 0) {
        for (RankMachine& rank : study.ranks) rank.cut_power();
      }
      for (RankMachine& rank : study.ranks) rank.disk().full_at_sync = false;
      study.start_all();
      study.finish(solver);
    }
    const Snapshot before = study.query();
    study.cut_all_power();
    study.start_all();
    EXPECT_EQ(study.query().maps, before.maps) << "seed " << seed;
  }
}

TEST(ShortDisks, LateShardLeavesHoldersThatAreWhollyFull) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SimulatedStudy study({.seed = seed,
                          .keep_values = seed % 2 == 0,
                          .disk_reserve = 20'000,
                          .disk_spare = 20'000,
                          .rank_timeout = 20s});
    study.complete_runs(0, 3);
    study.ranks[0].node().pause();
    study.complete_runs(3, 6);
    for (RankMachine& rank : study.ranks) {
      rank.disk().capacity = 0;
      rank.node().kill();
      rank.start();
    }
    EXPECT_THAT(study.query().manifest, SizeIs(6));

    study.add_rank();
    study.add_rank();
    study.complete_runs(6, 10);
    EXPECT_THAT(study.query().manifest, SizeIs(10)) << "seed " << seed;
  }
}

TEST(ShortDisks, ShardsThatAreSeveralEpochsLateCanBeRead) {
  constexpr uint64_t kReserve = 20'000;
  SimulatedStudy study({.ranks = 3, .disk_reserve = kReserve, .rank_timeout = 20s});
  study.complete_runs(0, 3);
  study.ranks[0].node().pause();
  study.complete_runs(3, 6);
  for (RankMachine& rank : study.ranks) {
    rank.disk().capacity = rank.disk().used_bytes() + kReserve / 2;
    rank.node().kill();
    rank.start();
  }
  EXPECT_THAT(study.query().manifest, SizeIs(6));

  for (RankMachine& rank : study.ranks) rank.disk().capacity = UINT64_MAX;
  study.complete_runs(6, 10);
  study.await_rest();
}

// Leaves each disk little room or none, visibly or under a quota.
void tighten_disks(SimulatedStudy& study) {
  for (RankMachine& rank : study.ranks) {
    SimulatedDisk& disk = rank.disk();
    disk.capacity = disk.quota = UINT64_MAX;
    const uint64_t limit = disk.used_bytes() + study.world.below(4 * study.shape.disk_reserve);
    (study.world.chance(0.3) ? disk.quota : disk.capacity) = study.world.chance(0.2) ? 0 : limit;
  }
}

Shape tight_shape(uint64_t seed) {
  return {.seed = seed,
          .ranks = uint32_t(3 + seed % 3),
          .runs = 40,
          .keep_values = seed % 2 == 0,
          .disk_reserve = 10'000,
          .disk_spare = 20'000};
}

void launch_in_turn(SimulatedStudy& study, RunId first, RunId end) {
  for (RunId run = first; run < end; ++run) {
    study.launch(run);
    study.world.run_for(study.world.below(1500) * 1ms);
  }
}

// A study that waits adds next to nothing to its ledger, for which there may be little room.
TEST(ShortDisks, MovesEndAndMapsStayOnTightDisks) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStudy study(tight_shape(seed));
    study.complete_runs(0, 6);
    tighten_disks(study);
    launch_in_turn(study, 6, 24);
    const auto entries = [&] {
      study.query();
      return study.status().published;
    };
    study.world.run_for(120s);
    const uint64_t settled = entries();
    study.world.run_for(200s);
    EXPECT_LE(entries(), settled + 4);  // one more disk may fill, with proposals that failed

    free_disks(study);
    study.complete_runs(24, 26);
  }
}

// Former copies and handoffs then go shard by shard.
TEST(ShortDisks, NothingIsLostWithADiskWhileShardsMoveOnTightOnes) {
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    SimulatedStudy study(tight_shape(seed));
    study.complete_runs(0, 6);
    tighten_disks(study);
    if (study.world.chance(0.5)) study.add_rank();
    RankMachine& paused = study.world.pick(study.ranks);
    paused.node().pause();
    launch_in_turn(study, 6, 10);
    paused.node().resume();
    const auto end = RunId(10 + study.world.below(14));
    launch_in_turn(study, 10, end);

    RankMachine& victim = study.world.pick(study.ranks);
    study.checker.harm(victim);
    if (study.world.chance(0.5)) {
      victim.swap_disk({});
    } else {
      for (const std::string& name : victim.disk().list()) {
        if (study.world.chance(0.5)) victim.disk().make_unreadable(name);
      }
    }
    if (study.world.chance(0.3)) study.cut_all_power();
    study.start_all();
    study.world.run_for(30s);
    free_disks(study);
    study.world.run_for(30s);
    study.complete_runs(24, 40);
    study.query();
  }
}

TEST(ShortDisks, StatusNamesAFullRankThatIsNotYetAMember) {
  constexpr uint64_t kReserve = 200'000;
  SimulatedStudy study({.ranks = 3, .disk_reserve = kReserve});
  study.complete_runs(0, 3);
  for (RankMachine& rank : study.ranks) rank.disk().capacity = kReserve / 2;
  study.world.run_for(10s);
  study.launch(3);
  await_disks_named(study);

  RankMachine& newcomer = study.add_rank();
  newcomer.disk().capacity = kReserve / 2;
  newcomer.start();
  study.await("it to be named",
              [&] { return study.complaint().find(newcomer.dir()) != std::string::npos; });
}

TEST(ShortDisks, NewRanksFreeTheStudy) {
  constexpr uint64_t kReserve = 200'000;
  SimulatedStudy study({.ranks = 3, .disk_reserve = kReserve});
  study.complete_runs(0, 3);
  for (RankMachine& rank : study.ranks) rank.disk().capacity = kReserve / 2;
  study.world.run_for(10s);
  Solver& solver = study.launch(3);
  await_disks_named(study);

  study.add_rank();
  study.add_rank();
  study.finish(solver);
  study.complete_runs(4, 10);
}

// Once a study has two hosts, no run is acknowledged on one alone.
TEST(ShortDisks, StatusSaysWhatFreesAFullHostThatHasBeenGivenASecond) {
  constexpr uint64_t kReserve = 200'000;
  for (const bool drains : {true, false}) {
    SimulatedStudy study({.ranks = 2, .ranks_per_host = 2, .disk_reserve = kReserve});
    study.complete_runs(0, 3);
    for (RankMachine& rank : study.ranks) rank.disk().capacity = kReserve / 2;
    study.world.run_for(10s);
    Solver& solver = study.launch(3);
    await_disks_named(study);
    study.add_rank();
    study.add_rank();
    study.world.run_for(1min);
    EXPECT_FALSE(solver.outcome());
    EXPECT_THAT(study.complaint(), testing::HasSubstr("on a third host, or drain"));

    if (drains) {
      study.submit({protocol::Drain{"rank-0"}, protocol::Drain{"rank-1"}});
    } else {
      study.add_rank();
    }
    EXPECT_TRUE(study.finish(solver).counted);
    study.complete_runs(4, 10);
  }
}

}  // namespace
}  // namespace quorra::simulated
