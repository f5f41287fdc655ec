# Kept values of late shards could not be read while the disks were short

**How it showed.** The maps could be read, but no gauge, and no other kept value of the last runs.

**Found by.** Not recorded.

**Cause.** A full rank [folds late epochs in memory](late-shards-cannot-be-read-on-short-disks.md), and dropped their records. Kept values are only in those.

**Fix.** The primary holds such records in memory until its log has them, and readers find them there.

**Cost.** Up to the rank's budget for records, which a full rank does not otherwise use. Values beyond that still wait for room.

**Test.** `ShortDisks.LateShardLeavesHoldersThatAreWhollyFull` and `ShortDisks.MovesEndAndMapsStayOnTightDisks`, in their studies with kept values.
