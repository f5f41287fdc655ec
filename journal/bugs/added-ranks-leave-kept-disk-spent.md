# Added ranks did not relieve a spent `kept_disk`

**How it showed.** With the water in two shards of eight, both stayed on one rank as ranks were added, and the status went on asking for more.

**Found by.** A model-run test of the core.

**Cause.** Placement evened out the number of shards, and knew nothing of their kept values.

**Fix.** Ranks report each copy's kept bytes. The wettest shards leave a spent rank for one that has budget for them, and balancing moves no shard to a rank that has not. A lost copy is still made again wherever there is disk.

**Test.** `test_added_ranks_relieve_the_rank_that_has_spent_kept_disk`, and `Targets.WetShardsLeaveRanksThatHaveSpentKeptDiskAndDoNotComeBack`.

**Cost.** Eight bytes for each shard in a report. If one shard alone takes the budget, it must be raised.
