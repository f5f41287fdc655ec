# A roster that could not be read for a moment stopped a host for good

**How it showed.** A supervisor restarted while `roster/tenure` gave ESTALE. It found no mode, took that for "down", and
stopped its host. `quorra up`, unable to read `roster/study`, took the study for new and retired the ranks that had joined.

**Found by.** The independent review of 0.3.0, in its review of failing calls and races.

**Cause.** [The same habit](unreadable-mark-hides-rollback.md): an item that could not be read was left out.

**Fix.** A roster is opened only if it can be read whole. A process that has one open keeps what it last read whole, logs
the failure, and tries again.

**Cost.** A file in `roster/` that can never be read keeps its host from starting, until it is removed. The error names it.

**Test.** `test_a_failed_read_of_the_roster_does_not_stop_the_host` and `test_a_failed_read_of_the_roster_retires_no_rank`.
