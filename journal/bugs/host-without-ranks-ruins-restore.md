# A host without ranks retired the ranks of a restored study

**How it showed.** Two ranks had been drained after the backup. The study was restored and counted more runs. Then `quorra restore --invitation` was given on a host that
only runs solvers, whose directory had not been put back. Both ranks stopped for good, and four shards had no copy.

**Found by.** A tester of the operator's tools.

**Cause.** [A directory was judged by its active ranks](forgotten-host-ruins-restore.md), so one without any always passed. Its roster was from the abandoned timeline, and its newer items won.

**Fix.** A directory without ranks takes the invitation's roster, and keeps only its own nodes. So it needs no backup. One whose ranks were drained after the backup is judged by those too, and refused.

**Cost.** None.

**Test.** `test_a_host_without_ranks_brings_nothing_from_after_the_backup`.
