# "Fully replicated" did not look at etcd

**How it showed.** One of four hosts failed, and within ten seconds the flag was true again. A second host was switched
off, and the study stopped for good, since the first one's etcd member had not yet been replaced.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** The flag covered only shards and voters.

**Fix.** Each coordinator listens to etcd's member managers. With three or more hosts up, the flag also needs a majority
of members, and a coordinator, to be left without any one. If not, the status says why in `weakness`.

**Cost.** After the loss of a host that had a member, the flag stays false until a spare has taken over, which takes
half a minute. Each coordinator has a link to each member's manager.

**Test.** `test_a_fully_replicated_study_can_lose_one_of_three_hosts_that_are_up` in
[test_dead_hosts.py](../../tests/audit/test_dead_hosts.py), and
[weakness_test.cpp](../../tests/unit/cluster/roster/weakness_test.cpp).
