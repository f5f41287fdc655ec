# Two drains at once left too few ranks

**How it showed.** Both were accepted, both then failed, and their ranks stayed draining for ever. Two drains of coordinators or etcd members retired them all.

**Found by.** A tester of the core.

**Cause.** Each was checked against the published ledger, which had neither yet.

**Fix.** A drain is checked again once it is published, and taken back if too few ranks stay. Other nodes are counted again as they are retired, one command at a time. A host that has joined again meanwhile is not retired.
Hosts with their own directories cannot take turns, so there a drain that finds no node of a role left adds new ones.

**Cost.** Both may be refused.

**Test.** `test_drains_at_the_same_time_leave_enough_ranks` and `test_drains_at_the_same_time_leave_a_node_of_each_role`, and
`test_drains_on_hosts_with_their_own_directories_leave_a_member_of_etcd`.
