# Ranks stayed after a start that did not wait

**How it showed.** `quorra up --no-wait` marked a rank as leaving, but it kept its shards until some later start waited.

**Found by.** Not recorded.

**Cause.** The command asked for the drain, after it had waited for the servers.

**Fix.** The leader drains whatever the roster says is leaving, as soon as other ranks can take its shards. The command
no longer does.

**Test.** `test_ranks_are_drained_though_the_start_did_not_wait` in
[test_resuming.py](../../tests/audit/test_resuming.py).
