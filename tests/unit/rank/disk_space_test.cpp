#include "rank/disk_space.h"

#include <gtest/gtest.h>

#include "simulated/disk.h"

namespace quorra::rank {
namespace {

TEST(DiskSpace, ASpareFileThatCouldNotBeRenewedIsRenewedTheNextTime) {
  simulated::World world{1};
  simulated::SimulatedDisk disk{world};
  Volume volume{disk, 42, 1};
  const RankConfig config{.disk_spare = 100};
  DiskSpace space(volume, config);
  space.measure();
  for (const uint64_t ledger_bytes : {1000, 3000, 500}) {
    space.note_ledger_bytes(ledger_bytes);
    for (const bool fails : {true, false}) {
      disk.failing_syncs = fails;
      space.renew_spare();
    }
    EXPECT_EQ(disk.image()[DiskSpace::kSpareFile].size(), ledger_bytes + config.disk_spare);
  }
}

TEST(DiskSpace, TheBudgetForHandoffsFollowsTheRanksPartOfTheDisk) {
  simulated::World world{1};
  simulated::SimulatedDisk disk{world};
  Volume volume{disk, 42, 1};
  const RankConfig config{
      .handoff_bytes = 10, .ranks_on_disk = 3, .divide_disk = [](double room, auto) {
        return study::RankDisk{.handoffs = uint64_t(room / 2)};
      }};
  DiskSpace space(volume, config);
  const auto budget = [&](uint64_t free, const DiskSpace::Use& use) {
    disk.capacity = free;
    space.measure();
    space.follow(use);
    return space.handoff_budget();
  };
  EXPECT_EQ(budget(3000, {}), 500) << "after a start on a full disk";
  EXPECT_EQ(budget(3000, {.ranks_on_disk = 1}), 1500) << "the others have disks of their own";
  EXPECT_EQ(budget(1000, {.shards = 1500, .handoffs = 500}), 1500) << "its own files count";
  EXPECT_EQ(budget(0, {.shards = 100, .handoffs = 500}), 500) << "it is never overspent";
}

}  // namespace
}  // namespace quorra::rank
