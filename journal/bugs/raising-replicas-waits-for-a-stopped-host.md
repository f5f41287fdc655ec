# Raising `replicas` waited for a host that was stopped

**How it showed.** One of three hosts was stopped, and the study was given a fourth rank and `replicas = 3`. Three ranks were up, but no leader took over until the host returned.

**Found by.** A tester of the operator's tools, with random sequences of commands.

**Cause.** Three replicas need all of three voters, and only a quorum can appoint others.

**Fix.** At first, a caught-up quorum by the former figure was enough until every shard had its new copies. Now [the figure changes with the voters](../replicas-in-the-ledger.md),
and only once those that are up can form the larger quorum.

**Cost.** None.

**Test.** `RaisingThemDoesNotWaitForAVoterThatIsDown` in [change_of_replicas_test.cpp](../../tests/sim/scenarios/change_of_replicas_test.cpp).
