# Where locks were local to each machine, a reader destroyed a running study

**How it showed.** A study ran on one login node, and `quorra runs` was given on another. It started a second set of
ranks on the same files.

**Found by.** The independent review of 0.3.0, in its review of operations.

**Cause.** A free lock and a silent port were taken for a stopped host.

**Fix.** Each start first watches [the heartbeats](dropped-locks-start-each-rank-twice.md) of holders on other machines.
It looks for a change, and so does not depend on the clocks. Such a file system is not refused.

**Test.** `test_a_reader_does_not_destroy_a_study_whose_locks_are_local` and
`test_down_waits_for_another_machine_whose_locks_are_local`.
