# Commits wait for checkpoints that queue behind other work

**Found by:** [a variation of a scenario](../rare-seeds.md), in which two runs took 85 s. It was never shown on real processes.

**Cause.** A shard whose log is overgrown folds nothing until its checkpoint is written. That was background work, as were the deletions before it and a backup's download of it. The two background threads take jobs in order, and a move's loads or a scrub could be ahead.

**Mend.** Checkpoints, their deletions and their transfers to holders have [a lane of their own](../binned-write-path.md#keeping-wide-shards-from-holding-up-commits). To choose an urgent lane once the log is overgrown would not have been enough, since the checkpoint is queued earlier, when it falls due.

**Test.** `Moving.CheckpointsThatCommitsWaitForOvertakeBackgroundWork`.
