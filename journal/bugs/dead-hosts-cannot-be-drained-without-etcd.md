# Dead hosts could not be drained while the study waited for etcd

**How it showed.** With two of three hosts dead, the guide says to drain them. `quorra drain n02 n03` waited for a minute,
failed with "the study is waiting for etcd", and retired nothing.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The ranks were drained first, which needs a leader, and so etcd.

**Fix.** If no leader answers for 5 s, the drain retires the dead hosts' members and coordinators first. Other silent hosts
are [marked as absent](etcds-members-are-put-on-dead-hosts.md) beforehand, so that etcd goes to one that is up. If the
new leader then needs the votes of one of the drained hosts, its ranks are replaced.

**Test.** `test_dead_hosts_can_be_drained_while_the_study_waits_for_etcd` in [test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
