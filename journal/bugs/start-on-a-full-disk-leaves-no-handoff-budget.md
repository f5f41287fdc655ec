# A start on a full disk left no budget for handoffs

**Found by:** a model-run test of faults that pass.

**How it showed.** Long after the disk had room again, runs waited for a paused rank's shards to move, and nothing was handed off.

**Cause.** The budget is a share of the free space, and was worked out once, as the rank started.

**Fix.** Like the reserve, it grows with the most free space that has been measured. The checkpoints' ratio is still chosen once, so such a rank writes them more often until its next start.

**Tests:** `DiskSpace.TheBudgetForHandoffsOfAStartOnAFullDiskGrowsOnceThereIsRoom`, and `test_ranks_that_started_on_a_full_disk_stand_in_for_a_late_one_once_there_is_room`.
