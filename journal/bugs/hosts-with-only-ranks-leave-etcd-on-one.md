# Hosts that brought only ranks left etcd on one host

**How it showed.** Three hosts joined a study with `--coordinators 0 --etcd 0`, each with a rank. The study was never fully
replicated, and stopped with its first host. The suite had hidden that, by taking "etcd has no majority" for healthy.

**Found by.** Not recorded.

**Cause.** Only a host that offered a coordinator or a member could be given one, and these had declined.

**Fix.** A host that gets ranks always offers both. If it asked for none, they are marked as a last resort, and are chosen only
to reach three hosts. Their data stays out of `--data-dir`, which was sized for ranks. The alternative was to call the study
fully replicated because its user chose the shape, but scripts wait for that flag and then take a host away.

**Cost.** A count of 0 now means "only if the study needs it" on a host with ranks. Draining the node by name forbids it
outright. A node's spec has the new member `last_resort`.

**Test.** `ALastResortIsChosenOnlyToReachThreeHosts` in [roster_test.cpp](../../tests/unit/cluster/roster/roster_test.cpp), and
`test_hosts_that_bring_only_ranks_outlive_the_first` in [test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
