# The plan's disk left out overflow

**How it showed.** For a study with a stated error, the plan allowed overflow in memory but not in the checkpoints. With
the shortest logs, its figure was less than the checkpoints alone could take. So was a rank's reserve.

**Found by.** A tester, reading, and then a test.

**Cause.** Both were worked out from the state without its overflow.

**Fix.** Checkpoints count with their planned overflow, in the plan and the reserve. A start is still refused only for
what is sure to be needed.

**Cost.** With `error`, the plan asks for more disk: 84.5 GB for each of Lockgate's ranks, in place of 50.1.

**Test.** `DiskOfRank.CheckpointsHaveRoomForThePlannedOverflow`.
