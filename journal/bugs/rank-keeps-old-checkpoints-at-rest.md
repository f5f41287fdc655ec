# A rank kept old checkpoints at rest

**How it showed.** Seed 3500040964 ended with several checkpoints of each of one rank's shards still on its disk, beyond the bound. No run was lost.

**Found by.** Fresh seeds of the simulation.

**Cause.** Not traced. The study had had many bad sectors, and a file that cannot be read is kept until a later checkpoint.

**Fix.** None yet.

**Cost.** None.

**Test.** `Seeds.RankThatHadBadSectorsKeepsNoOldFilesAtRest`, which is expected to fail.
