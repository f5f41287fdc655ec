# `quorra drain` returned while the drained etcd still served

**How it showed.** Now and then the study had no leader just after a drain of etcd's member had returned.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** The member's manager hung up on its callers before it ended etcd, and the drain took that, or 2 s of silence,
for the member's departure. The old etcd then confirmed that the study was serving.

**Fix.** The manager ends etcd first. On a host whose supervisor answered as the nodes were retired, silence is not
departure.

**Cost.** If such a host dies just then, the drain fails after a minute, and must be given again.

**Test.** `test_a_drain_waits_for_etcd_itself_to_stop` in [test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
