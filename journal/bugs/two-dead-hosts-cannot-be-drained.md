# Two of three hosts that died together could not be drained

**How it showed.** The drain failed after a minute, though all their data was in the shared directory.

**Found by.** Not recorded.

**Cause.** A drain knew only how to replace ranks empty, which is safe for one host. It chose them by searching the
status's text for names and for `--replace`.

**Fix.** A dead rank whose data is in reach is started with it, on any number of hosts. For the rest, the leader lists
`missing_votes`, and says by its own rules whether replacing them would help. Two hosts whose disks are gone are still
more than a study can lose.

**Cost.** The status has a new member.

**Test.** `test_two_of_three_hosts_that_die_together_can_be_drained` in
[test_dead_hosts.py](../../tests/audit/test_dead_hosts.py).
