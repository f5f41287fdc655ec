# Late shards cannot be read on short disks

**How it showed.** One disk ran short, and runs were acknowledged by handoffs. Then the others ran short. Every whole map gave 503, although
the ranks had all the values.

**Found by.** The independent review of 0.3.0, in its reviews of recorded defects and of the promises.

**Cause.** An exhausted rank refused to fold even committed epochs, because it could not log them.

**Fix.** It folds them in memory alone, and the leader orders the handoffs that follow what is in memory. The handoffs stay until the files
have caught up, which they do by a checkpoint or, with kept values, by folding again.

**Test.** Two tests in `tests/audit/test_short_disks.py`, and `ShortDisks.ShardsThatAreSeveralEpochsLateCanBeRead`. The audit's faults no
longer excuse missing maps, and `await_disks_named` no longer accepts a timeout.
