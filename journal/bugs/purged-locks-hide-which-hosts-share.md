# Without its lock files, a study could not resume on other hosts

**How it showed.** A cleaner removed the empty files in `locks/` between two jobs. The next job waited for a coordinator
on a host of the first.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** That a host uses this directory was known only from its supervisor's lock file being there.

**Fix.** It is recorded in `roster/.used-by-HOST`, which is not passed on to other hosts. A lock file still counts too,
so either may be lost.

**Cost.** One small file for each host.

**Test.** The case `locks` of `test_a_damaged_small_file_is_survived_or_named`, and
[roster_test.cpp](../../tests/unit/cluster/roster/roster_test.cpp).
