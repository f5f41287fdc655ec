# A snapshot was lost when its shards moved twice and nobody read

**How it showed.** Two ranks were replaced by two others, more runs were counted, and eight ranks joined. A snapshot from before all that then gave 410,
well within `pin_seconds`, although the second pair still kept its epoch. One read between the moves prevented it.

**Found by.** A tester of the core.

**Cause.** The gatherer asks a shard's former holders, but learns of a placement only when somebody reads. So it never knew of those in between.

**Fix.** Before it answers 410, it asks every other rank that has not retired or fallen silent.

**Cost.** A read of an epoch that is really gone asks each rank once for each of its parts, and waits 3 s for one that is out of reach.

**Test.** `Gathering.OldEpochIsFoundAtARankThatHeldItWhileNobodyRead`.
