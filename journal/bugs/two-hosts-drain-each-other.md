# Two hosts that were cut apart drained each other

**How it showed.** A batch job had lent the second host, which had its own directory. The first lost its network, and
the operator drained it, as the guide says. Both then acknowledged runs, and the study was dead once they met.

**Found by.** A tester who tried to break [the drain of killed jobs](killed-batch-job-stops-study.md).

**Cause.** That mend let one of two hosts take the other's silence for its death. A person's drain is safe only if the other
side never goes on by itself.

**Fix.** Without a shared directory, only a host that hears a majority drains another.

**Cost.** If the job of one of two such hosts is killed, the study waits for `quorra drain`.

**Test.** `test_two_hosts_that_are_cut_apart_do_not_both_go_on`.
