# Raising `replicas` waited for a host that was stopped

**How it showed.** One of three hosts was stopped, and the study was given a fourth rank and `replicas = 3`. Three ranks were up, but no leader took over until the host returned.

**Found by.** A tester of the operator's tools, with random sequences of commands.

**Cause.** Three replicas need all of three voters, and only a quorum can appoint others.

**Fix.** Until every shard has its new copies, a quorum by the former figure is enough, provided that all of it is caught up. Such a majority has forgotten nothing, so it
misses no entry, however many disks are lost. The new copies wait until the voters that are there can form the larger quorum.

**Cost.** None.

**Test.** `RaisingThemDoesNotWaitForAVoterThatIsDown` in [change_of_replicas_test.cpp](../../tests/sim/scenarios/change_of_replicas_test.cpp).
