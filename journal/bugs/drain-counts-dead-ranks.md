# A drain that left too few live ranks waited for ever

**How it showed.** One of three ranks was dead, and another was drained. The command said "Moving 11 shard copies", and
never returned.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** Both the command and the API counted dead ranks among those that stay, and the wait had no end.

**Fix.** Both count only ranks that are not down. The command gives a rank 10 s to return before it refuses. If ranks
die during a drain, it gives up after a minute, and names them.

**Test.** `test_a_drain_that_leaves_too_few_live_ranks_does_not_wait_in_silence` in
[test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
