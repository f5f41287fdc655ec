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

}  // namespace
}  // namespace quorra::rank
