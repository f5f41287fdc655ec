# With kept values, one damaged record stopped a shard for ever

**How it showed.** A run counted by its handoffs, and the primary folded it. The record was damaged before the backup
had it. The shard never moved again, though the handoffs were sound, and the status waited for nothing.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** The primary had that epoch in memory, so it would not fold it again. Nor could it write a checkpoint, since
memory lacks the kept values. Only seeds that were asked to kept any values.

**Fix.** If the files are behind memory for that reason, and the leader names a handoff, the primary loads the shard
from its files and folds the run again. One ordinary seed in ten now keeps values, and some have moments.

**Cost.** Maps of that shard wait while it is loaded.

**Test.** `KeptValues.ADamagedRecordIsMadeAgainFromItsHandoff`.
