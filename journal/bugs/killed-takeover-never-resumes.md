# A start that was killed as it took over a host's nodes never resumed

**How it showed.** `quorra run --host NEW` was killed while it recorded that it had the nodes of a stopped host. Every repeat then waited for them in vain.

**Found by.** A tester of the operator's tools.

**Cause.** The old host was recorded as retired before its nodes were moved, and nothing adopts or borrows from a retired host.

**Fix.** Hosts that retire are recorded after the nodes. The repeat borrows whichever nodes are left.
`quorra restore --host NEW` had the same gap. It now notes first that the directory is that host's, and a repeat adopts the nodes that are left.

**Cost.** None.

**Test.** `test_a_run_that_is_killed_as_it_takes_over_a_hosts_nodes_resumes`, in `tests/audit/test_resuming.py`, and
`test_a_restore_under_a_new_name_that_is_killed_can_be_repeated`.
