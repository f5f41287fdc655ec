# Commits wait for checkpoints that queue behind other work

**Found by:** [a variation of a scenario](../rare-seeds.md), in which two runs took 85 s. It has not been shown on real processes.

**Cause.** A shard whose log is overgrown folds nothing until its checkpoint is written. That is background work, as are the deletions before it and a backup's download of it. The two background threads have a third of the usual share of a core, so they do not starve. But they take jobs in order, and a move's loads or a scrub may be ahead.

**Still open.** No fix was built. To choose an urgent lane once the log is overgrown would not be enough: the checkpoint was queued when it fell due, which is earlier, and a rank writes one at a time. A job that is already queued must be able to change lanes.

**Test.** `Moving.CheckpointsThatCommitsWaitForOvertakeBackgroundWork` is expected to fail.
