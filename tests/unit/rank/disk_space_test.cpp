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

TEST(DiskSpace, TheBudgetForHandoffsOfAStartOnAFullDiskGrowsOnceThereIsRoom) {
  simulated::World world{1};
  simulated::SimulatedDisk disk{world};
  Volume volume{disk, 42, 1};
  study::RankDisk shares;
  const RankConfig config{.handoff_bytes = 10, .divide_disk = [&](double) { return shares; }};
  DiskSpace space(volume, config);
  for (const auto& [share, budget] : {std::pair(0, 10), {500, 500}, {200, 500}}) {
    shares.handoffs = share;
    space.measure();
    EXPECT_EQ(space.handoff_budget(), budget);
  }
}

}  // namespace
}  // namespace quorra::rank
