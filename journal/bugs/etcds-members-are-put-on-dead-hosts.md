# etcd's members were put on hosts that were long dead

**How it showed.** Two batch jobs lent a rank, one after the other. The second made three hosts, so etcd got three
members, one of them on the first job's host. When the second job ended, the study stopped for good. A drain could
likewise hand the only member to a dead host.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** Every host that had never been drained was counted, both in choosing members and in the majority that may
demote a host.

**Fix.** The roster records which hosts are absent, and those count for neither. A majority of supervisors marks a
silent host, unless etcd would shrink. A join marks silent hosts that have no member, and a drain marks any. A
supervisor that is alive clears its mark. `quorra server --foreground` marks its own host when it is stopped, and drains
it if the others can hold the study. Draining only a host that the rest could not vote without was tried first, and
failed when two jobs ended within seconds.

**Cost.** A new kind of item, `HOST.absence`. Stopping `--foreground` may take as long as a drain, and a host that was
drained returns as a new one. A join or a drain waits some seconds longer while a host is silent.

**Test.** `test_two_batch_jobs_that_join_and_end_in_turn_do_not_stop_the_study`,
`test_batch_jobs_that_lend_ranks_at_the_same_time_may_end`, `test_a_drain_does_not_hand_etcd_to_a_dead_host` and
`test_a_host_that_joins_brings_no_member_to_a_dead_one` in [test_dead_hosts.py](../../tests/audit/test_dead_hosts.py),
and [roster_test.cpp](../../tests/unit/cluster/roster/roster_test.cpp).
