# With one rank away, a large study stopped for want of memory that it would never use

**How it shows.** A binned study of 48 million cells loses one of three ranks. No run is acknowledged until it is back, and the status waits for "memory for all the shards". Each survivor has used 43 MB of its 11 GB.

**Found by.** A model's test of 0.6.0.

**Cause.** A binned shard's planned memory is the room to stage a run that is wet in every cell, at 4 bytes a value. By that figure the heirs had no memory for their new shards. The way out was to leave states on disk, but a binned field has none.

**Fix.** If nothing else lets a rank take all its shards, `MemoryPlan::divide` drops the room for the worst run, and then halves the room for the planned one until the rest fits. It also gives the largest run that then fits, with its records. Staging already knows each run's real bytes. It leaves out only a run that is larger, which holds up no other, and the status names it. The rank still reports the old number of shards, so the leader moves them away when it can.

**A wrong guess.** A run that was held back was expected to be handed off, and folded shard by shard. But a rank is late only beside others that are not, so when every heir holds it back, it waits.

**Cost.** None while every rank has the plan's memory for its shards.

**Tests.** `BinnedPlan.AnHeirWithTheLeastMemory…` and `LargeRuns.OneForWhichTheRanksHaveNoMemory…`.
