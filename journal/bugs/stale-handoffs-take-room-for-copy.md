# Stale handoffs take the room for a copy

**How it showed.** On tight disks, with one rank dead, a shard's new holder lacked room for its copy, and waited for ever. It kept handoffs
of shards that had caught up.

**Found by.** The independent review of 0.3.0, in its review of recorded defects.

**Cause.** Handoffs were freed by one epoch for all shards, which stayed at 0 while the dead rank held any. And another rank that had room
was not chosen.

**Fix.** [Placement knows the room on each disk](pause-on-tight-disks-stops-study.md). While that is short, the directive gives the epoch
for each shard, and a file goes once all the handoffs in it are spent.

**Test.** `LateShards.HandoffsThatAreNoLongerNeededMakeRoomForTheLastCopy`.
