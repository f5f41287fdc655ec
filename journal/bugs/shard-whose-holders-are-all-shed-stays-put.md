# A shard stayed out of reach if all its holders were shed at once

**How it showed.** Solvers could reach only one of three hosts. The ranks of the other two were shed, but a shard that had both its copies there kept its primary, and no run was acknowledged.

**Found by.** The simulation, in variation 20 of `OutOfReach.RunsGoRoundSeveralHostsIfSolversReachAnother`.

**Cause.** The shard's target had both copies on the one good host. No shard may leave its second host, so the whole move was dropped.

**Fix.** If the primary is shed, such a target keeps one of the present holders as a backup, which needs no link to a solver.

**Cost.** None.

**Test.** `OutOfReach.ShardWhoseHoldersAreAllShedAtOnceGetsANewPrimary`. Without the fix, one study in two of its shape fails.
