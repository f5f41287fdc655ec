# Resuming on more hosts gave them no ranks

**How it showed.** A study that was tried on n01 and resumed with `--hosts n01,n02,n03` kept every rank on n01, and said
"fully replicated". It stopped when n01 failed.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** Only the nodes of hosts that were not listed were moved.

**Fix.** `spread_nodes` evens out each role over the listed hosts. Where a rank cannot move, because its data is local
or it is running, a host that has none gets a new rank, and the old one is drained. The status names ranks on too few
hosts as a `weakness`.

**Cost.** A rank that is replaced has its shards copied once, and the new one has another name.

**Test.** `test_a_study_resumed_on_three_hosts_outlives_the_first` and `test_hosts_that_are_listed_get_their_share` in
[test_resuming.py](../../tests/audit/test_resuming.py), and
[roster_test.cpp](../../tests/unit/cluster/roster/roster_test.cpp).
