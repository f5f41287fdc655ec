# `finish` waited in silence for descriptors

**How it showed.** A solver near its limit of open files could not dial every server rank, and redialled without end.

**Found by.** The independent review of 0.3.0, in its review of the solver's side.

**Cause.** The reason for a failure to dial was dropped. And the library's thread slept for up to 30 s at a time, waiting for
a descriptor with which to read the coordinators' addresses.

**Fix.** That thread never waits.
A sender that has lacked both a link and a descriptor for 30 s gives the attempt up, and says why. Ranks other
than the first keep one descriptor back for telling the leader.

**Test.** `test_finish_does_not_wait_in_silence_for_descriptors`, in `tests/system/test_solver_exits.py`.
