# A drain ended while its rank had a run that an absent holder lacked

**How it showed.** With `replicas = 3`, one holder of a shard died, and a run was acknowledged with a handoff in its place. A second holder was drained, and its copy went to the keeper of that handoff. The drain ended, which lets the operator delete the directory, though only two other disks had the run.

**Found by.** A tester of the core, by reading.

**Cause.** A move does not wait for a holder that stays and is not up. The rank that leaves keeps its files until every holder has caught up, but the drain looked only at the shards that the ledger gave it.

**Fix.** A drain also waits while the rank has a copy with an epoch that some holder lacks. Until then the status does not call it retired.

**Cost.** Such a drain lasts until the absent holder is back, or has been replaced.

**Test.** `Hosts.DrainIsNotOverWhileItsRankHasWhatAnAbsentHolderLacks`.
