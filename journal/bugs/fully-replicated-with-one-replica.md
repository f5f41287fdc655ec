# A study with one replica on three hosts was "fully replicated"

**How it showed.** The flag promises that any one of three hosts may be lost. With `replicas = 1` it was true, though
each host had the only copy of some shards.

**Found by.** The independent review of 0.3.0, in its review of the promises.

**Cause.** The flag compared the copies with `replicas`, and not with what it promises.

**Fix.** It is false there, and `weakness` says why. So it is where three hosts are up, but the ranks are on too few of
them. Since waiting will not change that, the new member `settled` tells a start, or a script, when to stop waiting.

**Cost.** A script that waits for `fully_replicated` on such a study must wait for `settled` instead.

**Test.** `test_one_replica_on_three_hosts_is_not_called_fully_replicated` in
[test_dead_hosts.py](../../tests/audit/test_dead_hosts.py), and
[weakness_test.cpp](../../tests/unit/cluster/roster/weakness_test.cpp).
