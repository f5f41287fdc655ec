# A late shard could not leave holders that were wholly full

**How it showed.** Ranks with room were added, and the study still waited.

**Found by.** Not recorded.

**Cause.** A shard moved only to copies that had the newest epoch. Only its primary can log that, and it had no room.

**Fix.** If all its holders are full or down, a shard moves once the new copies have as much as the best of theirs. The rest is in handoffs, which the new primary folds. They and the
former copies are kept until then.

**Test.** `ShortDisks.LateShardLeavesHoldersThatAreWhollyFull`.
