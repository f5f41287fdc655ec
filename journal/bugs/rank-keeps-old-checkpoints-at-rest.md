# A rank kept old checkpoints at rest

**How it showed.** Seed 3500040964 ended with several checkpoints of each of one rank's shards still on its disk, beyond the bound. No run was lost.

**Found by.** Fresh seeds of the simulation.

**Cause.** All the extra files had bad sectors. A file that cannot be read may hold the next two epochs, so it was kept until a checkpoint two epochs later. In a study at rest that checkpoint never comes, and each restart began the count again.

**Fix.** Shards now follow the rule that handoffs already had. Such a file also goes once the rank has caught up, no attempt is running, every epoch has all its copies, and the rank's other files hold the whole shard. A file that is known to hold a needed segment still waits for the checkpoint.

**Cost.** None.

**Test.** `Seeds.RankThatHadBadSectorsKeepsNoOldFilesAtRest`, and `ShardStoreTest.AtRestAnUnreadableFileGoesOnlyIfTheOthersHoldTheWholeShard`.
